# An old mailbox could vote by post

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** After an email address was corrected, whoever read the old mailbox had every return code. Their envelope counted, and the member's was set aside.

**Cause.** A correction kept the paper because the first registrar was thought to mail no return code. The mail left it out only while the form held a ballot paper, and each mailing's refresh of the form dropped that.

**The fix.** The form knows whether it is the first registrar's. An export with an email address counts as a mail with a return code, and so does every mail from before the database's upgrade. The first opening after the upgrade looks at addresses that were already corrected: it cancels a return code that went only astray, and leaves one that the member may have had too for `paper decide`.

**Test.** `TestAnOldMailboxCannotVoteByPost` and `TestReturnCodesThatTheFifthReleaseMailed`.

**What was not done.** A later registrar's mailed return code still survives a new email address. It fills no envelope alone, and to cancel it would void the member's own paper.
