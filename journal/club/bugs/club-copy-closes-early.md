# A club from a copy forgot an extension, and declared

Found by a tester of the operator's tools, a model.

**How it showed.** The copy started after its own closing time, closed, and declared the wrong winner. Members whose ballots were lost could not vote again.

**Cause.** The replica followed the copy's deadline.

**Fix.** [A paused club](club-copy-revives-codes.md) does not close. Once the closing time has passed, `club resume` refuses until the officer has extended or ended the poll. Version 1 has no entry for ending, so there the operator's answer is enough. Counting the pause as an outage would also have held the poll, but only for as long as the rules on outages allow.

**Tests.** `TestACopyPastItsClosingTimeNeedsTheOfficer`, `TestARestoredClubWaitsForItsOperator`.
