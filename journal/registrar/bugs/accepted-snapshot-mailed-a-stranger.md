# An accepted snapshot mailed a stranger

**Found by.** A tester of the registrar's office, a model.

**How it showed.** Keys and roll went back together. `roll accept-copy` and `roll confirm` both passed, and a live code went to an address that had been corrected.

**Cause.** For a snapshot, `accept-copy` forgot only the count of envelopes.

**Fix.** It treats a snapshot as any other old copy, in every election.

**Test.** `TestAnAcceptedSnapshotMustCatchUp`.

**The same kind.** A snapshot that nobody accepted did the same. Every command now refuses a book that lacks the last correction beside an attached backup (`TestTheBackupShowsASnapshotThatLacksACorrection`). That costs one reading of the saved corrections at each start.
