# A backup that was attached late was overwritten

Found by a tester of the club's fixes, a model.

**How it showed.** A snapshot started before its backup was mounted. The club replaced the backup's later anchor by its own, and went on to a second result.

**Cause.** The copy of the anchor was read only at a start.

**Fix.** A club judges any copy that it has not itself just written, and asks its log whether it extends that. It then pauses, or stops if the backup has a result.

**Test.** `TestABackupThatIsAttachedLateShowsASnapshot`.
