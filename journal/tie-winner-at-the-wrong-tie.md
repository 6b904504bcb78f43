# `--tie-won-by` is applied to a tie that a departure had ended

**Open.** Found by a tester of the fixes to counting, a model. Bob, Cy and Di tie, and Bob leaves, which seats Cy. A later tie is settled for Di. The recount gives Di the first tie, and Cy loses his seat. No signed result is affected. Release 5 refused every recount after a declared tie.

**Cause.** Departures and decisions are two lists, so nothing says which came first. `FillVacancies` always takes the decision first.

**Why it is not fixed yet.** It was found too late to test a change. Taking the departure first would only give the opposite mistake. The command needs one ordered list of both.

**Test.** `TestATiesWinnerIsNotAppliedToATieThatADepartureEnded` is expected to fail.
