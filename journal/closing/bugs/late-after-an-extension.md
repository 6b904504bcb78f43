# A lagging replica refused a claim as too late after an extension

A replica that had applied the last call, and not yet the extension that undid it, answered `too-late` from its own log. With one liar beside it, that made the two refusals which a client believes. The review of the third release found it.

The refusal was taken to be final. Until the close it now needs a barrier, like any other that a later entry could undo. `TestALaggingReplicaDoesNotRefuseAClaimAfterAnExtension` shows it. The cost is one round of consensus for such a refusal.
