# A member could still get a second slot through a spelling, or through a column that the list lacked

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** A review of the [earlier fixes](lost-zeros.md) found two ways. `ann@bücher.example` passed for another address than `ann@xn--bcher-kva.example`, so Ann got a second slot under a new id and name.
And in a list of ids and names, the last member could move up to another's id, since the email address that the row kept from the book was taken to show that it was still its old member.

A test that edits lists at random then found more of the kind. A member could move between the ids of two namesakes, or in a list with no names, or while their name changed. A name without its accents was a new name.
A tester of the operator's tools found some of the same independently, and cast two ballots in a real club. That tester's cases are now refused.

**Cause.** Each comparison had a normal form of its own. And the check for a move began from a changed name, so it saw no move in which the names said nothing.

**Fix.** `members/normal.go` has the one normal form of a name or address, which also drops accents and spells a domain in ASCII.
One rule replaces the check for the last member: a row is refused if it gains a detail that another id loses, and neither row keeps a detail that tells the two apart. Only what the list itself gives counts as kept, and former details count as the id's own.

**Tests.** `TestAnotherSpellingOfADomainHidesNoMemberUnderANewId`, `TestTheLastMemberCannotMoveUpInAListWithoutAddresses` and `TestNoEditOfAListGivesAMemberASecondSlot` failed before.
`TestNoHonestEditOfAListIsRefused` holds the other side, with members who join, are renamed, and move in together.

**Cost.** A list with no names, in which a member takes the address of one whom it lacks, is refused until it has names or both rows. So is a member's new housemate, in the very list that takes from that member all that told them apart.
Any update now reads the history once, and hashes the members whom the list lacks. In one run with 500,000 members on three cores, a one-row update took 3.5 s where it had taken 1.0, and the first import 2.7 where it had taken 2.3.

**What is left.** If all that remains of a moved member's details is one that their new id already had, such as a shared postal address, the two lists also describe an honest change of name. No reading can tell the two apart, as with a member whose every detail is new. The same tester met it in 3 of 460 random lists. `TestAMemberWhoKeepsOnlyASharedAddressGetsNoSecondSlot` is expected to fail.

**A wrong guess.** I first refused a row that gains any detail which another changed row ever had. That stops a family whose child joins as a parent is renamed, so the other row must lose the detail.
