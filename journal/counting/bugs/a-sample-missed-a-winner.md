# A sample of the ways to settle ties missed a winner

**Who found it.** The model that wrote the sample, as a limit of it.

**How it showed.** In a generated poll, padded with unranked candidates to lower the bound, the sample declared one candidate elected. Following every course shows that they can lose. No release had the sample.

**The cause.** Beyond its bound, a count under `declare_ties` followed as few as 32 courses, and took what they shared for certain.

**The fix.** A [survey](../../../docs/specification/seats.md#the-survey) covers every course. It joins courses that reach the same position, and leaps over the exclusions of hopeless candidates if nobody reaches the quota meanwhile. Where its steps run out, it is sure only of those whom too few others could ever overtake.

**Tests.** `TestNoRareWinnerIsMissedBeyondTheBound` was seen to fail with the sample. `TestASurveyDeclaresOnlyWhatEveryCourseGives` compares surveys with full explorations, and `TestHarmlessTiesCostNoWinner` guards against needless ties. The second checker must give the same results, also when the steps run out.

**What failed.**

- With 500 steps, each counted again from the first stage, six of ten polls with 100 candidates and 1,000 ballots lost most of their winners to a needless tie. They needed up to 2,700 steps. So a step now goes on from a copy of the count, and such a poll may take 4,545.
- A wider leap would try every subset of the borderline candidates. Those polls had 20 to 40 of them at any useful cut, so it was not built.

**Cost.** If the steps run out, the tie can be wider than any lot could make it. That happens with about one ballot for each of 40 candidates. It can also happen if a leader is so near the quota that the votes of many level candidates decide when they reach it.

**What is not proved.** In Meek, the order of exclusions changes the last decimal places of later totals. The survey joins such courses, and treats totals within a slack as tied. That slack is over a thousand times the rule's own tolerance, and is backed by the random test and not by a proof.
