# `results --follow --export` asked only the old URLs

**Found by** a tester of the later fixes, a model. All replicas moved while it waited, and the export failed.

**Cause.** The report listed the servers as they were at the start.

**Fix.** It adds their latest URLs at the end.

**Test.** `TestAFollowerGoesWithAReplicaThatMoves`.
