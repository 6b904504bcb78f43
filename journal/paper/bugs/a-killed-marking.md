# A killed marking left an envelope that could pass for empty

**Found by.** Seed 57 of `TestEveryPaperIsCountedOnce`, in a run of 80 seeds.

**How it showed.** The last registrar's `paper mark` was killed once its marks were on the log, so no file said to open one envelope. Signing was refused for a lacking paper, and the advice led only to keying or to `--missing`.

**Cause.** The reconciliation took a marked slot for an opened envelope.

**Fix.** The registrar who completes a mark cannot attest until it has picked that slot's envelope. A kill between that and writing the file still shows only as a lacking paper, so that refusal now advises marking again.

**Test.** `TestAKilledMarkingLeavesNoEnvelopeToPassForEmpty`. The seeded test now follows every piece of advice in a refusal, and not only the first.
