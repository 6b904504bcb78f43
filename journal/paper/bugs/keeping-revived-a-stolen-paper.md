# Keeping papers revived a stolen one

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A stolen paper was cancelled, the registrar was restored, and a list added postcodes with `--keep-papers`. The thief's envelope was opened, and a wrong winner verified.

**Cause.** That flag recorded the same event as `paper decide keep`, which settles every earlier replacement.

**Fix.** It now speaks only of its own replacement.

**Test.** `TestKeepingPapersRevivesNoneThatALostFolderCancelled`.
