# `stand-in` failed at once in an outage

**Found by** a reader of the code, a model.

**Cause.** Its first reading of the board was tried once.

**Fix.** It says that it is waiting, and waits.

**Test.** `TestAStandInWaitsForTheBoard`.
