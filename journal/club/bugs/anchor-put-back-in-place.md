# A home folder's backup, unpacked over the home folder, started a club unasked

**Found by** a tester of the fixes for restored clubs, a model. Two saved ballots were gone, a struck member voted, and no risk was declared. A backup that release 5 had made passed too.

**Cause.** The anchor noted the time of birth of its folder, which stays when the files are put back. An anchor with no such note was trusted.

**Fix.** Each write makes a new file, and notes that file's own time of birth in it. No restore keeps both. An anchor of release 5 counts as a copy if it was written before it was born, as the tools that keep a file's times leave it. Refusing such a club failed `TestReleasedClubFinishes`, rightly, so it asks whether the folder is the latest.

**What is left.** A snapshot of the disk keeps the time of birth. So only `--anchor` on other storage shows that. A copy of release 5's anchor that was given new times passes too.

**Test.** `TestAnAnchorThatIsPutBackInPlaceIsACopy`, which failed before.
