# A power cut could damage an export that had succeeded

**How it showed.** Two testers each read that `export` synced its checkpoint, and none of the tiles and chunks. The officer's next steps delete the nodes' data, and a club never exports again once the checkpoint is there.

**Cause.** A comment gave the reason: a record has a hundred thousand files, and a checker finds any damage. But the export's own check reads them from memory, and a later one may come when no other copy is left.

**Fix.** The export syncs every file and folder, 64 files at a time, before it writes the checkpoint.

**Test.** `TestAnExportSurvivesAPowerCut`, which failed without the fix.

**Cost.** An export waits for its disk. The cost was not measured at size.
