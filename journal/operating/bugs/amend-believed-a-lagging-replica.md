# `officer amend` believed one lagging replica

**Found by** a tester of the later fixes, a model. It said that there was nothing to do, and a struck member voted.

**Cause.** The proposed roll was taken from whoever answered. The board refuses a false amendment, but cannot refuse one that is never sent.

**Fix.** A majority must give the same roll, and the command waits for that.

**Test.** `TestTheRollIsNotTakenFromReplicasThatMayLag`.
