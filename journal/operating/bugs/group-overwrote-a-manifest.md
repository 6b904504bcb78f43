# A group's `join` overwrote another party's manifest

**Found by** a tester of the operator's tools, a model, from reading. A group that joined or was restored in the folder of another party, such as last year's officer, replaced that party's `manifest.json` and `network.json`.

**Cause.** A group keeps a copy of both beside its roles' folders, for `hustings status`, and wrote it without looking.

**Fix.** The copy is written only where no party has its key.

**Test.** `TestAGroupLeavesAnotherPartysElectionInItsFolderAlone`.
