# A lone replica panicked if its first sync was slow

A replica with no peers that waited 3.5 s for its first sync counted as stalled, and looked for the second highest turn among one replica. The review of the third release found it. A lone replica now takes no turns, which costs nothing.

`TestWitnessedALoneReplicaOutlastsASlowSyncAtItsStart` shows it. For a while that test showed nothing, since the wait for the witnesses had moved the first sync to after the test made the disk fast again. The planted bug found that out.
