# Without systemd, `join` could not take a later list

**Found by** a tester of the operator's tools, a model. The nodes ran by their own commands, and `join` failed with "address already in use".

**Cause.** Only `join` held the lock by which it knows that a node runs.

**Fix.** A node's own command holds it too, if the node has joined. That also keeps `service` from moving a running issuer, which has no data folder to lock.

**Test.** The second half of `TestAGroupsNodesOutlastOneThatMoves`. On the old code that test stops earlier, at the move.
