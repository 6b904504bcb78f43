# A list gave a vote to members whom it marked as dead or lapsed

**Found by** a tester of the connectors, a model. A tick or dagger under "Deceased", "Deceased" under "State", "Lapsed" under "Membership Class" and "Lapsed member" under "Membership Type" raised no doubt, and those members' ballots were saved.

**Cause.** Cells were compared after everything but letters and digits was dropped, so a symbol was an empty cell. Columns that were read as something else were not looked at, and only whole cells were matched.

**Fix.** `gone.go` reads every column but the id and the status, word by word, and has three verdicts. A phrase that says only that the member is gone needs `--leave-out` or `--ignore`. A doubtful cell, such as "?" or "her husband died", stops the list and cannot be left out by any flag, since that would drop a living member on a guess. Names and addresses need stronger words than other columns, because "2 Left" is a flat and "Suspended Ceilings Ltd" is a member.

Two smaller faults of the same tester went with it. An email address that a stray comma had shifted into the status column left its member out in silence. A domain could end in `/` or `'`.

**What is left.** The words are a list, in English with a few of five other languages. A mark in other words, under a heading that says nothing, still passes. `--expect-members` catches that.

**Tests.** `TestAMemberWhoIsMarkedAsGoneStopsTheList`, `TestAnUnclearMarkIsLeftToAPerson`, `TestOrdinaryCellsRaiseNoDoubt` and `TestADomainHoldsNoPunctuation`. All failed before.
