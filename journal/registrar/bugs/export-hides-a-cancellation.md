# A mail merge could not tell a member of a cancellation

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** The row of a member whose paper was cancelled looked like any other. Letters had the opposite fault: after one cancellation, all later ones said that the earlier paper was void.

**Cause.** The export had no such column, and nothing recorded whether a member had been told.

**The fix.** The column `notice` has the letter's sentences, and the export warns when a row needs it. A notice is due until a code has gone out with it, and is due again if that mail bounces.

**Test.** `TestANoticeGoesWithTheNextCodeOnly`.
