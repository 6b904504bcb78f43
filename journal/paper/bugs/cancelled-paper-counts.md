# A cancelled paper counted

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** `roll reissue --cancel-paper` failed while the board was down. The history said that the paper did not count, and it was opened.

**Cause.** The cancellation was capped at the board's version of the code, and nothing owed the board the replacement.

**The fix.** A recorded cancellation stands, and is stored with the duty to replace the code.

**Test.** `TestACancellationStandsWithoutItsNewCode`.
