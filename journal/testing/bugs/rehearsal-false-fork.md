# A rehearsal that stopped early reported a fork

A run whose generator was starved gave up, and also reported that all five replicas had served a checkpoint that the final log does not extend. The exported record ended at exactly that checkpoint.

After a failure, the coordinator reads the log while the voters and readers still run, since it needs the replicas for that and all stop together. So they could see a longer log than the one that it called final.
The check is now told when a run was cut short. It then leaves out the checkpoints, receipts and credentials that lie past the end of its log, and does not ask that every entry has a voter with an answer. A fork within that log is still reported.

`TestALogThatWasReadEarlyShowsNoFork` shows both. The race itself was not reproduced with processes. The cost is that a run which has already failed would not also report a log that lost its end.

The review of the third release reported it.
