# A liar split the log with no partition

**How it showed.** A leader left two followers on one branch and two on another, on a perfect network, and only the operators could end that. The review of the third release found it, in 4 of 2,000 seeds of a new kind of liar.

**Cause.** Three replicas may apply a batch if another has no leader and has applied nothing else. That was judged by the tree which the other reported, and the tree lags while a batch is being checked.
A liar can make a batch slow to check. A replica also stayed marked as outvoted after its log had moved on.

**Fix.** A replica with agreed entries that it has not applied yet reports that it is following. The mark of being outvoted counts only while its tree is the one that was outvoted.

**Tests.** `TestWitnessedALiarAloneCannotSplitTheLog` and `TestRandomPuppetsLeaveNoSplit`.

**Cost.** None that was measured. A split that needs a real partition has [a fix of its own](liar-and-partition-split-the-log.md).
