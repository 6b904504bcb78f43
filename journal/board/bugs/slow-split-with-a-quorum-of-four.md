# With a quorum of four, a split can take more than 30 s to end

This bug is open.

**How it showed.** We ran some thousands of seeds of `TestRandomLiesHaltNothingThoughReceiptsNeedFour`, of which the suite runs 30. In seed 11000255, voting resumed 38 s after the network was mended, with no operator. Nothing forked, and no receipt was lost.

**Cause.** A liar had split the log, and went on ignoring two replicas. Receipts need all four honest replicas there, so a turn that leaves one of them out cannot help.
Only one replica retreated at first, and the others did so 17 s later. I did not find out why they waited.

**Why it is open.** It was found after the last change of the rules, and no fix was tried.

**Test.** `TestWitnessedASplitEndsInTimeThoughReceiptsNeedFour` replays the seed, and is expected to fail.

**Cost.** The promise of 30 s now excepts this case.
