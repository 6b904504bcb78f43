# Moving one role stopped all of a group's nodes

**Found by** a tester of the operator's tools, a model, who moved a mixer as `join` advises. With three parties nobody could vote, and `join` then failed at every start.

**Cause.** `join` ran the nodes in one error group, so the end of any ended all. A mixer with a full disk would have done the same.

**Fix.** Once they are set up, each node outlasts the others, and the command ends with the last. A node that has moved is passed over at the start too, by `join` and by `service`. `--mixer-host` may now destroy the key that it has left behind.

**Test.** `TestAGroupsNodesOutlastOneThatMoves`, which failed before.
