# An old copy wiped a late member's saved correction

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A correction in an accepted copy rewrote the saved corrections without those of a member whom the copy lacked. Their code then went to the wrong address.

**Cause.** The comparison passed over members who are not in the book.

**Fix.** Nothing is confirmed or rewritten while the backup has more slots than the book.

**Test.** `TestAnAcceptedSnapshotMustCatchUp`.

**What the first fix missed.** The desk also rewrote the file without a correction of a detail that the copy did not have yet. Until it is confirmed, a book now keeps every saved member whom it has not corrected itself (`TestAnOldCopyDropsNoSavedCorrection`).
