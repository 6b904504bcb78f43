# A club's restart stranded the papers of a held result

**Found by.** A tester of the paper fixes, a model. Release 5.0.0 has it too.

**How it showed.** The club was restarted while `officer papers` waited for the meeting. That command then tried for ever, and no result came.

**Cause.** A club's replica takes a new port at each start, and the command kept the first.

**Fix.** Before each try, a signing command loads its party again if the address book has changed. A try that was under way at the restart first runs out its `--wait`.

**Test.** `TestHeldPapersOutlastAClubsRestart`.
