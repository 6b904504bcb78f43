# An upgraded copy cancelled a paper on a guess

**Found by.** A tester of the registrar's fixes, a model, from reading.

**How it showed.** In a folder that 5.0.0 had restored, a new email address cancelled a paper that had gone by post.

**Cause.** A member with no history was taken to have been mailed their return code.

**Fix.** If the history may be lost, a person decides.

**Test.** `TestAnUpgradedCopyCancelsNoPaperOnAGuess`.
