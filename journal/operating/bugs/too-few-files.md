# Replicas stopped under a low limit on open files

With a hard limit of 512 or 256 files, replicas stopped during a stall, most often because they could not write the turnout chart. Nothing was lost. The stress run of the third release found it.

Seven eighths of the limit went to the public. Connections of parties that had proved their key had no bound at all, so one party could also have used up any limit.

Those connections now have three sixteenths of the limit, and beyond that the party that holds most loses its oldest. An eighth is left for the disk and for outgoing calls, which the node's own workers bound.
A node refuses to start with fewer than 4,096 files, and a chart that cannot be saved is only logged.

`TestOnePartyCannotUseUpANodesFiles`, `TestANodeRefusesTooFewFiles` and `TestAChartThatCannotBeSavedStopsNoReplica` show it.

The cost: a machine with a hard limit under 4,096 must raise it. The public's share fell from five eighths to a half, which matters only under 16,384 files.
