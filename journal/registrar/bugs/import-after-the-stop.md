# An import took new members after the stop

An earlier trial by a model found this.

**How it showed.** The import succeeded, and the status advised a mailing that was then refused. An old copy also named a voter whom it could not know, and a club's first start did not say that a member's language was lacking.

**Cause.** Only strikes and replacements were checked against the poll's stage, and a club showed no summary of its first list.

**The fix.** The import refuses, and the status says that the poll has ended. The other two are now said.

**Test.** `TestNobodyIsAddedAfterTheClose`, `TestAnOldCopyDoesNotSayWhoUsedALaterCode` and `TestAClubsFirstStartSumsUpItsList`.
