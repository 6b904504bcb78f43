# Entries without a batch overloaded every replica for good

**How it showed.** After a run of blank entries from a leader, or of markers that a follower had asked for, no replica took another entry. Stopping the liar did not help. The review of the third release found it.

**Cause.** A replica is overloaded while too much lies beyond the position that its application has stored. That position moved only with batches.

**Fix.** Every 32nd entry without a batch, and any large one, is handed over as an empty batch.

**Test.** `TestWitnessedEntriesWithoutABatchDoNotOverloadTheBoardForGood`.

**Cost.** One more sync for every 32 such entries, which are rare.
