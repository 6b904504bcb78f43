# A long run of letters missed a withdrawal

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** Files that were begun after the withdrawal still offered the candidate.

**Cause.** The form was made once.

**The fix.** Each file gets the present ballot paper, deadline and addresses, at the cost of a reading of the board.

**Test.** `TestEachFileOfLettersHasThePresentBallotPaper`.
