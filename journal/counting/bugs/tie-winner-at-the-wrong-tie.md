# `--tie-won-by` was applied to a tie that a departure had ended

**Who found it.** A tester of the fixes to counting, a model.

**How it showed.** Bob, Cy and Di tied, and Bob left, which seated Cy. A later tie was settled for Di. The recount gave Di the first tie, and Cy lost his seat. No release had the flag.

**The cause.** Departures and decisions were two lists, so nothing said which came first.

**The fix.** They are one list, in the order of the flags. A member who leaves during a tie is replaced once the tie is over.

**Test.** `TestATiesWinnerIsNotAppliedToATieThatADepartureEnded`, whose first case failed with the two lists.
