# A copy that was only paused made the whole folder declare a loss

Found by a tester of the club's fixes, a model. It was new with the anchor's copy in the backup.

**How it showed.** The old machine came back before anyone had resumed the spare. Its folder was refused as old.

**Cause.** The paused spare had written its anchor to the backup.

**Fix.** A paused club writes nothing there.

**Test.** `TestAPausedCopyLeavesTheWholeFolderAbleToStart`.
