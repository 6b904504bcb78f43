# A replica restored and signed a log that a liar had invented

**How it showed.** A leader had a replica set its log aside, and then offered it an invented snapshot, which it restored and signed. Three honest peers could have objected. The review of the third release found it.

**Cause.** A replica without a write-ahead log took a snapshot on one word, which was meant for the first start after an upgrade. A liar can bring that state about.

**Fix.** The exception is gone on any board that can leave a replica out. The review's prototype kept it for the time just after an upgrade. That is not needed: if the only source has no second, the others leave it out in its turn, and
go on from their own logs if the witnesses accept those. One word is still enough where three replicas once signed a log that all others in reach lack, since no second opinion can exist then.

**Tests.** `TestWitnessedAReplicaThatSetItsLogAsideTakesNoSnapshotOnOneWord` and `TestWitnessedNoSnapshotIsTakenOnOneWordAfterAnUpgrade`.

**Cost.** A restart at which one replica is ahead of all others, and has no write-ahead log, can take a round of turns.
