# A mark for "Re-open nominations" excused any short ballot

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Under `least_marks = 3`, ballots for one candidate and that option won her a seat.

**The cause.** Any paper with that mark was excused, where the guide allows only the mark alone.

**The fix.** Version 6 follows the guide, in the count, the page and the command.

**Test.** `TestOnlyALoneMarkForReopenNominationsIsExcused`. It was seen to fail without the fix.
