# A test of a damaged replica now and then damaged too little

**Found by** a run of `make race`, in which `TestLoneReplicaThatLostSavedBallotsStops` failed once. The replica replayed 32 entries, and then joined with all 33, so it had lost nothing and was right to go on.

**Cause.** The test cut 1,500 bytes from the replica's votes, to remove the last ballot. On a slow machine, more than that can follow the ballot.

**Fix.** The test cuts the file at that ballot. What it demands is the same.
