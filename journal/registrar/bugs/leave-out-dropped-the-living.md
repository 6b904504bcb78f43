# `--leave-out` dropped living members

**Found by** a tester of the fix for [members marked as gone](members-marked-as-gone.md), a model. That fix caused it, and no release had it. "Widow of John (deceased)" and a note with the postcode LE2 1FT were left out.

**Cause.** Words were cut at digits, and any two neighbours were joined, which made "left" of that postcode. One phrase decided a cell, whatever the others said.

**Fix.** Digits stay inside words, and pairs are listed as pairs. A cell that says anything else is a doubt, which no flag leaves out. Only a name or an address may have one phrase of its own.

**Tests.** New cases of `TestAnUnclearMarkIsLeftToAPerson` and `TestOrdinaryCellsRaiseNoDoubt`, which failed before.
