# A recount seated a candidate whom nobody ranked

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Two of three seats were re-opened. When the one member left, `recount` gave her seat to a candidate with no votes.

**The cause.** Only one copy of "Re-open nominations" is in the count at a time. A recount protected that copy, so it did not contend, and the candidate was unopposed.

**The fix.** No copy is protected. One whose seat is empty already contends as usual, and its election leaves the vacancy open. A second way to the same fault was a lot between a copy and a candidate, both without votes, which the main count had too. A candidate whom no paper prefers to the option now loses that tie, in version 6 and in every recount.

**Test.** `TestARecountSeatsNobodyBelowReopenNominations` and `TestEveryCombinationOfRulesMatchesANaiveCounter`. Each was seen to fail without its part of the fix.

**What was not taken.** The tester proposed to let the next copy contend beside the protected one. That copy would have no votes, so a candidate with 2 votes would beat an option with 3.

**A limit.** A candidate who reaches the quota still wins, even with fewer votes than the option, which may hold several seats. That is what proportional representation means.
