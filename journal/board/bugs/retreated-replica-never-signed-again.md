# A replica that had retreated never signed again

**How it showed.** With the simulation's `receipt_quorum` set to four, the random seed 433 missed the 30 s. The trace shows that the halt would have lasted.

**Cause.** After a retreat a replica signs only in a later epoch, so it starts with a term of one. A leader of the old epoch admitted it, which lowers its term again. Later exchanges found that nobody had restarted, and began no epoch.
The liar withheld its own signature, so only three signed. By reading, two such replicas halt a board with a bare majority in the same way.

**Fix.** A replica reports to an exchange at least the first term in which it may sign, so the exchange begins an epoch.

**Tests.** `TestWitnessedVotingResumesInTimeThoughReceiptsNeedFour` now scripts the state in place of replaying the seed, and fails without the fix.

**Cost.** None beyond the epoch that the retreat always needed.

**Wrong guess.** The miss was first put down to the order of the turns, since only the liar's own can help when receipts need four.
