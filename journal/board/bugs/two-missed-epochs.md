# Three replicas halted if two of them had missed two epochs

**How it showed.** A tester of the core repeated the case in which [only one of three replicas is in the latest epoch](left-raft-by-itself.md), with two epochs. Nobody lied, and nobody could vote until a fourth replica was started.

**Cause.** A replica took one far term on a single word, and no other until its log had reached that epoch. One had the term of the epoch between, and passed it to the other. Both then refused the latest term for good.

**Fix.** The limit is now one of distance, and not of number. It counts from the term of the replica's log, or from the highest that three peers were in at once, so it keeps up with a replica that takes part in exchanges and never enters their epochs.

**Tests.** `TestWitnessedThreeGoOnThoughOnlyOneOfThemIsInTheLatestEpoch`, whose new case failed before, and `TestAMissedEpochIsTakenOnlyNearATermThatMostHaveReached`.

**Cost.** None that I know of. The limit is still at least two epochs, and about four on average. Two replicas would both have to miss that many while neither heard three peers in any of them, though one of the two takes part in each exchange. I did not build that case.
