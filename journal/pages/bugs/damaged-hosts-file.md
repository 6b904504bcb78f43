# One damaged `hosts.json` made a replica forget every later finding

**How it showed.** A tester of the operator's tools noticed that a damaged file was never written again. So a host that the replica later caught with a changed page left its checklist at the next restart.

**Cause.** The replica would not overwrite a file that might hold evidence, and only logged that someone should remove it.

**Fix.** It renames the file to `hosts.json.unread`, and begins a new one.

**Test.** `TestAFindingOutlastsARestartThoughTheFileWasDamagedBefore`, which failed before.

**Cost.** None. What the damaged file held is still off this replica's list, and the other replicas keep their own.
