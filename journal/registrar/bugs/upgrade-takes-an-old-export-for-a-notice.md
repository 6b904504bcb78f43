# An old export counted as a notice

A tester of the registrar's fixes, a model, found this.

**How it showed.** Release 5.0.0 cancelled a paper, and exported the new code with no word of that. After the upgrade the member counted as told.

**Cause.** Any export was taken to have the column `notice`.

**The fix.** An export with no recorded beginning is an earlier release's, and tells nobody. The member waits for the next mailing or export.

**Test.** `TestAnExportOfTheFifthReleaseIsNoNotice`.
