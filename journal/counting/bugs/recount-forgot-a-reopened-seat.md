# A recount forgot a seat that a tie had given to "Re-open nominations"

**Found by** a tester of the fixes to counting, a model. It came with `--tie-won-by`, and no release had it. The option's votes took the vacancy too, from a candidate who had the quota.

**Cause.** Only the seats that a stage of the count had given the option were protected.

**Fix and test.** A tie that it wins is protected too. `TestARecountRemembersATieThatReopeningWon` failed before, under all three rules.
