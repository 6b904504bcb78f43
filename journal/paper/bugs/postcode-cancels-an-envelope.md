# Adding a postcode cancelled a recorded envelope

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** One press of the desk's button cancelled the vote, with no question and no way back.

**Cause.** Every change of address was taken for a letter in other hands.

**The fix.** The desk refuses such a change until the clerk has chosen to keep or cancel the envelope. Commands have `--keep-papers`. Where no envelope has come, the paper is still cancelled unless the clerk keeps it, and the page says so.

**Test.** `TestAClerkIsAskedBeforeAnEnvelopeIsCancelled`.
