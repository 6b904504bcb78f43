# A chunk on a bad sector was never fetched again

**How it showed.** One tester saw it by reading, and a tester of fixes then showed it on ext4, over a disk that failed the reads of one sector. The replica answered 500 for that chunk, and an export from it failed, while `/healthz` said `ok`. After a restart it stopped at once. Nothing was lost.

**Cause.** The store dropped a chunk whose bytes were wrong, but not one whose read failed.

**Fix.** After an I/O error the store forgets the chunk, so that it is fetched again. It keeps the file until the copy replaces it, since the fault may pass and a club may have no other copy.

**Test.** `TestAChunkThatCannotBeReadIsMissingAndKeptUntilItIsReplaced` failed before. A second tester ran the first one's case with the fix, and 3 of 3 exports verified.

**Cost.** After a passing fault, a chunk that no peer can supply is missing until the node is started again. As with a damaged chunk, the node finds the fault only when it reads the chunk, and logs nothing.
