# A replica that went back into Raft said too early that it had joined

**How it showed.** In the random seed 10161029 with a liar, a replica joined with 11 of the 12 batches that had been committed before it began to wait. That breaks an invariant of the core, and no promise: it had lagged just as far before it left Raft.

**Cause.** A replica that [goes back into Raft](left-raft-by-itself.md) joined on applying any entry of a later term than its own. If it had been cut off, that term could be older than its wait.

**Fix.** It joins only once it has applied its own probe, or its first entry as leader.

**Test.** `TestAReplicaThatWentBackIntoRaftJoinsOnlyWithItsProbe` failed before.

**Cost.** Such a replica answers one round trip later after an election.
