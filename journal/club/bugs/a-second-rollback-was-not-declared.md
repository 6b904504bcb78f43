# A second return to one snapshot was not declared

Found by a tester of the club's fixes, a model.

**How it showed.** The machine went back to before a restore. A device handed in its lost receipt, and the club said that it knew.

**Cause.** Any ballot that was not under the present key was taken to be from before a restore. This one's key was a later one.

**Fix.** Any lost ballot is news to a club that has declared no loss.

**Test.** `TestAReceiptShowsASnapshotFromBeforeARestore`.
