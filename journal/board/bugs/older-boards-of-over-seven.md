# An older poll with over seven replicas could not be finished

**Who found it.** A reader of the documents, a model, among the [narrowed promises](../../checking/narrowed-promises.md).

**How it showed.** Versions 1 to 4 allow 64 replicas. The fifth release refused to start with more than seven.

**Cause.** The agreement's rules hold for any size. But its tables and messages had room for seven, and the search for a hearing listed every subset of the replicas.

**Fix.** The tables have room for 64, and a message's bounds grow with the board. Up to seven replicas, every byte and every bound on a status is as before.
The search now begins with all the fresh replicas, and leaves some out only where two fail to name each other's nonces. That gives the same answer, since no part of a set is enough unless the whole is.

**Tests.** `TestUpgradeOfNineReplicas`, the simulation's `TestOldBoardsOfOverSeven`, and `TestStatusOfTheLargestOldBoard`. They replace a test of the refusal. No board of more than nine has been run.

**Cost.** A status takes 456 more bytes of memory.

## A split log

No rule can choose a branch safely from the members' logs and heads. Let two replicas and four mixers hold branch A, two replicas and three mixers hold branch B, and let the fifth replica be the liar.
With the liar and one bad mixer, a checkpoint of A may have stood. With the liar and two bad mixers, one of B may have. Both boards are sound, and every member's log is the same in both, so either choice loses receipts in one of them.

The fourth release left that choice to the operators too, unless its own record of backings decided it. That record belongs to Raft's log, which this release does not read.
The operators can now make the choice under this release, by moving the other branch's folders away. `TestSplitLogsAreNotAdopted` ends with those steps.
