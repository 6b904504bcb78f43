# Damage to the registrar's write-ahead log after a crash undoes confirmed changes

This bug is fixed: the loss is now an error. An earlier fix was tried, and undone.

**How it showed.** It was left over from [the fix for damaged rows](registrar-log-damage.md). I reproduced it while writing its test, and a tester then did so with a real help desk. The desk corrected an address and was killed, and one byte of `members.db-wal` was changed. The old address came back, with no error.
Records of mail that was sent can be lost in the same way. A crash alone loses nothing, as 134 random kills showed.

**Cause.** SQLite takes a damaged frame for the torn end of its log, and drops it with all that follows. Changes stay in the log until it has 256 pages, which at a quiet help desk can take hours.

**The attempt.** In 6249b61 each change was copied into the main file, whose pages have checksums, before it was confirmed. That cured the first case. But after a restart or an overlapping reading the log still holds older changes, and damage made SQLite play only those over the newer main file.
The tester killed the commands at random, and then changed one byte:

| while a mailing, the desk and other commands ran | without the copy | with it |
| --- | --- | --- |
| a confirmed correction was lost | 77 of 90 | 22 of 90 |
| the database was malformed | 1 of 90 | 12 of 90 |

A restart, an import and then damage ruined the database in 8 of 8 tries, and in none without the copy. A write also took four syncs in place of one, so with syncs of 10 ms a mailing fell from about 70 to 21 a second.
A ruined database is worse than a lost correction, so I undid the change.

**Not tried.** Each write could wait for all readers and then empty the log. That would have the same cost in syncs, and would hold the desk up for every long reading.

**The fix.** Each transaction raises a count in the database. Before the write returns, that count is synced to a file in the key folder. A database that is behind its file does not open until `roll accept-copy` is run.
A crash can only leave the file behind, which is allowed. The same check notices an old copy of `roll/`.

- The file is overwritten in place, under a lock, since two processes may arrive in another order than they committed. That is one more sync for each batch of writes. Replacing the file would have been two.
- I first meant to keep one file for each election. An import into a mistyped `--data` folder would then have made the true folder look old. So each database has a random name, and its own file. All migrated databases share one name, so a copy from before the migration is noticed too.
- A missing file is refused like a higher count, since a restored key folder cannot tell whether the copy beside it is the latest.

**Limits.** A copy of both folders together passes. So does the last copy of a lost database, after a new one has been made from a slot file.

**Tests.** `TestDamageAfterACrash`, `TestOldCopies` and `TestAnOldCopyIsRefused`.
