# A digest that was left behind made registrars publish different rolls

**How it showed.** A tester of the operator's tools found it. With three registrars, the second stopped `join` and took another list. Its digest stayed at the set-up server, so the first and third published the list that it had withdrawn. With two, the first took its list back by hand and published. The second's waiting `join` then published the abandoned draw, and 8 or 9 of 9 members could not vote.

**Cause.** A stored digest was taken for a registrar's present mind. And a follower took "the first once showed my digest" and "the first has published this many" for "it has published these slots". The [earlier fix](../../operating/bugs/join-dead-ends.md) had left both.

**Fix.** The first registrar's word now bears a random challenge, which each other one repeats. It asks twice, and again whenever a round took over a minute, so only registrars who are running count. After it has published, it leaves a word that says so, and the others publish only on that. A follower whose new list does not fit the slots that it took is shown the differences from its own book.

**Tests.** `TestNobodyPublishesAListThatARegistrarHasLeftBehind` and `TestAWaitingRegistrarDoesNotPublishADrawThatTheFirstHasGivenUp` both failed before the fix. `TestARegistrarPublishesOnlyOnceTheOtherHasTheSameSlots` now leaves a matching answer behind, and demands that it does not count.

**Cost.** Every registrar's `join` must run at the same time, from this release, and takes about two seconds more. If the first is killed just after it publishes, or publishes by hand, the others wait until it runs `join` again.

**What was dropped.** Withdrawing the digest when a list no longer fits would have missed a registrar who only stops.

## Publishing by hand

That fix left `roll publish` by hand, which trusted that its slot file was the first's last draw. If the first had taken its list back meanwhile, both published, and no member could vote with codes from both.

**Cause.** Nothing on the board told two draws apart.

**Fix.** The first registrar gives each draw a random name. The name goes in the slot file's heading, and in version 4 in the roll entry. Any other registrar's `roll publish` or `restore` waits until the first has published, and refuses another draw's name
while it can still take a new slot file. `join` keeps its own comparison of the orders.

**Tests.** `TestARegistrarDoesNotPublishAnotherDrawThanTheFirst` and `TestARegistrarPublishesOnlyAfterTheFirst` both failed before.

**Cost.** A roll entry has 16 more bytes, and the first registrar must publish first. A poll of version 3 or earlier has no place for the name, and stays as it was.

**A corrected class.** A tester of this fix corrected a late member's class at the first registrar. The draw kept its name, so the second published the old class, and the slot was disputed. Such a change now gives a new name (`TestACorrectedClassGivesTheDrawANewName`, which failed before).
If a slot is disputed in the poll all the same, `officer amend` now counts it, even where there is nothing to amend (`TestAnAmendmentTellsOfAMemberWhoseClassIsDisputed`). That costs one more reading of the board in an election with classes.
The registrars' tools [name that member](disputed-members-unnamed.md).

**What was dropped.** A digest of the order in place of a random name needs no storage, but anyone with a small club's list could try every order against it, and so learn who has claimed. Demanding a slot file that was written after the first had
published needs no new field, but takes a second hand-over for every list.
