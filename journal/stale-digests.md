# A digest that was left behind made registrars publish different rolls

**How it showed.** A tester of the operator's tools found it. With three registrars, the second stopped `join` and took another list. Its digest stayed at the set-up server, so the first and third published the list that it had withdrawn. With two, the first took its list back by hand and published. The second's waiting `join` then published the abandoned draw, and 8 or 9 of 9 members could not vote.

**Cause.** A stored digest was taken for a registrar's present mind. And a follower took "the first once showed my digest" and "the first has published this many" for "it has published these slots". The [earlier fix](join-dead-ends.md) had left both.

**Fix.** The first registrar's word now bears a random challenge, which each other one repeats. It asks twice, and again whenever a round took over a minute, so only registrars who are running count. After it has published, it leaves a word that says so, and the others publish only on that. A follower whose new list does not fit the slots that it took is shown the differences from its own book.

**Tests.** `TestNobodyPublishesAListThatARegistrarHasLeftBehind` and `TestAWaitingRegistrarDoesNotPublishADrawThatTheFirstHasGivenUp` both failed before the fix. `TestARegistrarPublishesOnlyOnceTheOtherHasTheSameSlots` now leaves a matching answer behind, and demands that it does not count.

**Cost.** Every registrar's `join` must run at the same time, from this release, and takes about two seconds more. If the first is killed just after it publishes, or publishes by hand, the others wait until it runs `join` again.

**What was dropped.** Withdrawing the digest when a list no longer fits would have missed a registrar who only stops. A registrar who runs `roll publish` by hand is still trusted to hold the first's last slot file, since the board cannot tell two draws apart.
