# Damage in the registrar's write-ahead log changed a member

**How it showed.** The review of the third release found it. One changed byte in `members.db-wal` turned Bo Quay into Jo Quay for good, with no error.

**Cause.** The library checksums only the main file's pages, and a checkpoint seals a damaged page under a new checksum.

**Fix.** Each member, each event and the book's own row has a sum, which every read checks. Checking the log's frames as they are read would have needed no new format, but SQLite then drops the damaged frame at the next start, and silently loses a confirmed change.

**Tests.** `TestDamageInTheWriteAheadLogGivesNoOtherMember`, `TestDamageToAnyColumnGivesAnError` and `TestADatabaseOfVersion3OpensWhole`.

**Cost.** The database has version 4. The first command rewrites it, and the desk indexes the names again. A row's sum cannot show that a row is missing, as when SQLite cuts [a log that was damaged after a crash](damaged-log-after-a-crash.md).

**On the third release.** `TestDamageInTheWriteAheadLogGivesNoOtherMember` fails at b7a05b1, which returns a changed member and no error.
