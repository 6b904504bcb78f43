# A liar and a partition together can split the log

This is open. The review of the third release found it in 3 of 12,000 seeds with a liar, and the judge's `twin-split-4` shows it on real processes.

Two pairs of honest replicas cannot hear each other, and the liar reaches both. Each pair takes the other for dead, and applies and signs its own branch with the liar as the third.
The liar gives one branch to four witnesses and the other to three, so neither stands, and the operators must run `--resolve-split`.

`TestWitnessedALiarAndAPartitionLeaveNoSplit` is expected to fail.
