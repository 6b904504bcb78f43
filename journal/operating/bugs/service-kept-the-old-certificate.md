# `service` started a moved node with its old host's certificate

**Found by** a tester of the fix for [a service that undid a move](service-undid-a-move.md), a model.

**Cause.** The node's own command noted where it listened, and not its certificate.

**Fix and test.** It notes every flag of its listeners, with whole paths. The last step of `TestAGroupsNodesOutlastOneThatMoves` demands that. On the old code that test stops earlier.
