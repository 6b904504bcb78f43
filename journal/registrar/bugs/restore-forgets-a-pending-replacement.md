# A restore forgot a pending replacement

A tester of the registrar's fixes, a model, found this.

**How it showed.** `roll correct` was killed before it replaced the code, and the folder was then lost. The restored folder had the new address, and the code at the old one still worked.

**Cause.** The saved correction lacked the replacement that it called for.

**The fix.** It now names that version of the code. A restore owes it again if the board lacks it, and leaves the paper undecided.

**Test.** `TestARebuiltBookMakesAPendingReplacement`.
