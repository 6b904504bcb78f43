# One registrar made honest replicas build different logs

**Who found it.** A tester of the core and a tester of the proofs, both models.

**How it showed.** Three replicas had restarted since the roll was published. A registrar then offered the same keys for further slots. Those three logged the entry, the other two refused it after its commit, and the two said for good that the board had forked.

**Cause.** The check for a repeated chunk looked in a map that the process had filled since its start, and it also ran when a committed entry was applied.

**Fix.** A committed roll is refused only for its own bytes. The check for repeats now only decides whether a replica signs for the blob, and it reads the rolls of the log, so a restart forgets nothing and an entry that was never logged counts for nothing.
It did not become a rule of the log, since release 5.0.0 could log such a roll, and that record must still open.

**The same mistake elsewhere.** I read every check that a replay runs. The ledger's memory of proved entries and of forgers changes only how a batch is checked. The limits on tries and uploads, and the clock's check of an `end`, act before an entry is ordered.

**Tests.** `TestReplicasAgreeOnACertifiedRollThatRepeatsAChunk` and `TestRestartedReplicasStillRefuseARepeatedChunk` both failed without the fix.

**Cost.** After a start, the first new roll makes a replica read the index of each logged one.
