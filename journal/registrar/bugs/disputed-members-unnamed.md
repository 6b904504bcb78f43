# No command named a member on whose class the registrars disagreed

**How it showed.** A tester of the member lists found it. Two registrars published a late member in different classes, so the board shut that slot out. `officer amend` counted such members, but each registrar showed them as able to vote, and mailed them a code that did not work.

**Cause.** No entry says that a slot is disputed. It follows from the rows of the registrars' lists, which a registrar did not read.

**Fix.** A registrar now compares the classes of each slot that all have published. A disputed member counts as struck, with the reason, in `roll list`, `roll status` and the help desk. They get no code, and an import may add them under another id.

The test of that last step found a worse fault. The two books differ in that member's class for good, so the second registrar refused every later slot file, and no member could be added again.
A class that both have published is no longer compared, and `join`'s digest leaves out a disputed one.

A tester of this fix found that the advice stayed after the member had been added again, and said that they could not vote. Nothing links the two ids, so it now speaks of the old id alone.

**Tests.** `TestARegistrarsListNamesAMemberWhoseClassIsDisputed`, which had been expected to fail, and `TestAMemberWhoseClassIsDisputedCanBeAddedAgain`.

**Cost.** In an election with classes and several registrars, each growth of the roll costs a registrar one more request, and a download of 33 bytes for each late member and registrar. The slots that have already joined the roll are downloaded only if the board reports a dispute.
The saved view of the board has two new optional fields, and `roll status --json` has `disputed`.

**What was dropped.** The board's count alone would have needed no download, but it names no slot. It also leaves out a lone late member, for whom the officer has nothing to amend.

**A false warning.** A tester noted that the import of such a member warned that "each gets a vote", as it did for any struck one. Struck members now draw no such warning (`TestAListWithNewIdsGivesASecondSlotOnlyToAStruckMember`, whose new check failed before).
