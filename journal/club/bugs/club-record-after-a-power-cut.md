# A club could not go on after a power cut during its export

**How it showed.** A tester of the operator's tools suspected it from the code. With the record's tiles emptied and its checkpoint left, as a power cut can leave them, every restart of the club ended with the checker's error.

**Cause.** An export syncs only its last file, the checkpoint, and the club took that file for proof that the others were whole.

**Fix.** The club now trusts only a record that verifies, and otherwise exports it again from its replica.

**Test.** `TestAClubWritesItsRecordAgainAfterAPowerCut` failed before the fix. It empties the files itself, and cuts no power.

**Cost.** A record that is really wrong is checked twice before the error is shown. Syncing every file was not chosen, since a large record has a hundred thousand.
