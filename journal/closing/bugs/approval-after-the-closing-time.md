# `officer open` approved a poll whose closing time had passed

**How it showed.** A tester of the operator's tools found it. The command gave no warning, and the poll closed seconds later with no ballot.

**Cause and fix.** Nothing compared the closing time with the clock. The command now refuses, and says to extend first.

**Test.** `TestAPollIsNotApprovedAfterItsClosingTime` tests the comparison. `TestTheOfficerCannotOpenAPollAfterItsClosingTime` runs the command, and without the check it prints "Approved".
The check first came before the command's question about unsent codes, so a slow answer could pass it. It now comes after.

**A club.** One that went on with its set-up after the closing time approved the poll and mailed codes. It now makes the same check, before its set-up and again before the approval.
Its board stops with it, so it cannot be extended, and the officer is told to start again. `TestAClubsSetUpStopsAfterItsClosingTime` shows the first of the two checks.

**Cost.** An officer who is late must extend before the approval, and a club's officer must start again in a new folder. The check goes by the officer's own clock, so one that is fast refuses too early.
