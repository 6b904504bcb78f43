# An old copy cancelled a good paper

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** A correction was made again after `roll accept-copy`. It cancelled a paper that had gone to the right address.

**Cause.** A book with gaps took every slot as posted to the address that it had.

**The fix.** Only return codes that the history shows at the old address are cancelled. The rest are left undecided, and the member is told that their paper may not count.

**Test.** `TestAnOldCopyCancelsNoPaperOnAGuess`.

**What was weighed.** Holding the member's code until a person decides would leave them with none. The new sentence is not among the phrases that a manifest may replace, since that would change which manifests are valid. Its translations are model-made.
