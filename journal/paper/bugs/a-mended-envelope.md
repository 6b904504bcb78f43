# A mended envelope stayed set aside

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** After a mistyped code was mended in the last file, `paper mark` still said `set aside`, and asked for no next registrar.

**Cause.** The other registrar's refusal stayed in its cell, though it was about other codes.

**Fix.** Each row has a stamp, a short hash of its number, codes and checks. A row that does not match its stamp loses its checks. So does every unopened row of a file from 5.0.0.

**Test.** `TestAMendedEnvelopeIsCheckedAgain` fails without the stamp.

**What the first fix missed.** Seed 57 of `TestEveryPaperIsCountedOnce` found that a registrar who still had the slip wrote it out again, and the other then refused that file. Such a row now gives way to the mended one.
