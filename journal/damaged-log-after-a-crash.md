# Damage to the registrar's write-ahead log after a crash undid confirmed changes

This bug is partly fixed, and open.

**How it showed.** It was left over from [the fix for damaged rows](registrar-log-damage.md), and I reproduced it while writing its test. A member was renamed, the files were copied as a crash would leave them, and one byte of `members.db-wal` was changed. The member had their old name again, with no error.

**Cause.** SQLite takes a damaged frame for the torn end of its log, and drops it with all that follows. Changes stayed in the log until it had 256 pages, which at a quiet help desk can take hours.

**Fix.** Each change is copied into the main file, whose pages have checksums, before it is confirmed.

**Tests.** `TestDamageInTheWriteAheadLogAfterACrashLosesNoChange` failed before. The copy also syncs the log, which would hide a missing sync of the commit, so `TestAChangeDuringAReadingSurvivesAPowerCut` now guards that.

**Cost.** A write takes three syncs in place of one. On one core of a busy machine, a write of one event took 1.1 to 1.6 ms, where it had taken 0.4 to 0.5 ms, in three runs each. Writes that come together still share their syncs.

## What is still open

SQLite cannot copy a change while an earlier reading is going on, so that change stays only in the log until the next write. `TestDamageAfterACrashLosesNoChangeThatWasMadeDuringAReading` is expected to fail.
To wait for the readers would stop the help desk and a mailing for as long as anyone leaves `roll list` in a pager, so I did not do that.
