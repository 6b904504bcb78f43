# A restored node never learned of its own fronts

**Found by** two testers, of the core and of the operator's tools, both models. After a restore and a restart of the replicas, a removed front's key worked again. A `front add` while the replicas were silent removed every other front.

**Cause.** Only a party's own node stores its roster, and a node that knew no roster asked for none.

**Fix.** Every issuer and intake node asks until a majority of replicas has answered. A party that has moved or been restored, and knows no roster, changes none without such a majority.

**What is left.** If the node's disk is lost and every other node restarts before it is restored, no copy of the roster is left. A removed front then works until it is removed again.

**Test.** `TestARestoredNodeLearnsOfItsFronts`, which never ended before.
