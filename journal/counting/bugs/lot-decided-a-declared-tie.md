# A lot decided a seat under `declare_ties`

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Three level candidates had second choices in a circle. One was excluded by lot, which alone chose the last winner.

**The cause.** The rule looked only at whether this exclusion was the last.

**The fix.** In version 6 the count never reads the seed. It counts on from each candidate of a lot, elects whoever always wins, and declares the other seats. Candidates without votes go out together, since their order changes nothing.

**Test.** `TestASeatThatTurnsOnATieIsDeclared` and `TestDeclaredTiesNeverReadTheSeed`, both seen to fail without the fix. A naive counter that takes no short cut checks the outcomes, and `TestTheWorkOnTiesIsBounded` covers the bound.

**The bound, and a first try that failed.** Seven level candidates have 5,040 orders, and every replica must finish the count. The first version excluded hopeless candidates together beyond a bound, and then declared everyone tied. On generated polls, that last step came in 1 of 20 with 30 candidates and 300 ballots, and in about half with 20 candidates and 30 ballots. Clear leaders were then tied with candidates who had one vote.

The second version followed a fixed sample of courses, which [could miss a winner](a-sample-missed-a-winner.md).

**Cost.** A contest may be counted 2,000 times. The slowest case met, Meek with 30 candidates and 300 ballots, first took 11 s in Go and a like one 106 s in the second checker, on busy cores. The bound now weighs the ballots, which cuts that work to under a third.
