# A restore cancelled a good paper

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** Only an email address had been corrected, and the last list still had the old one. The restore replaced the code and cancelled the paper.

**Cause.** A list that differed from the saved slots was taken for the later, and for a letter gone astray.

**The fix.** The restore [makes saved corrections again](../../registrar/bugs/restore-undoes-a-correction.md), and replaces nothing itself.

**Test.** `TestARebuiltBookUndoesNoCorrection`.
