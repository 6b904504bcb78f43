# A replica that had lost its votes reported a fork

**Who found it.** A tester of whole elections, a model.

**How it showed.** After `--new-epoch`, a replica that started without `data/votes` sometimes logged that the board had forked, and that the election must be held again. It then went on, and the record verified.

**Cause.** It starts in epoch 1. Once it hears of the later epoch, it applies no rule until it has restarted, so it had not compared the checkpoint that came with that news. Its state took any checkpoint that was within its log's length, and not known to match, for a contradiction.

**Fix.** A replica that is leaving its epoch reports no fork. No rule of the agreement reads that state.

**Test.** `TestLostVotesAfterANewEpochAreNoFork`.
