# The migration of a large roll ran out of memory

**How it showed.** A review against other projects' bug reports found it. With 3.5 million members or more, the first command after the upgrade to the fourth release ended in `panic: sqlite3: out of memory`, at every try. Dropping 4 million unpublished members did the same, if the help desk had made its index.

**Cause.** Inside a transaction, SQLite keeps a copy of each page that one statement changes, so that it can undo that statement alone. The store keeps such files in memory, since they would otherwise put members' names in the system's temporary folder. The library allows a connection 256 MB. One `UPDATE` of the whole table needed more.

**Options.** `temp_store = FILE` migrated 6 million, but writes members outside the database's own files. A higher limit only moves the crash. So no statement now changes more than 1,000 rows. The migration commits every 20,000, with a note of how far it came, and any later command goes on from there.
The version is raised in the first transaction, so that no earlier release opens a half-migrated file. Dropping members uses the same ranges inside one transaction, since it must be whole. Version 5 itself rewrites no row.

**Measured,** once, on three cores of a busy machine. A database of version 3 with 6 million members took 449 MB, and the fourth release panicked on it. The new program was killed after 3 s, with 1.4 million rows done.
The next command finished in 12.6 s and 40 MB, and a separate program found all 6 million checksums right.

**Tests.** `TestTablesLargerThanMemory` migrates, indexes and drops 23 MB of members under a limit of 10 MB. `TestMigrationResumes` stops after one transaction.

**From the fifth release.** Release 5.0.0 imported, published and exported 6 million members, corrected 2,000 and recorded an envelope, in a database of 1.1 GiB. At fa603358 the first command migrated it in 5 s and 43 MiB, on three cores and a disk in memory. Every member, all 6,008,004 events and the envelope had the same hashes afterwards, and the envelope was opened.
