# A database under the help desk

**The problem.** A mailing held the registrar's folder for days, so a clerk could cancel a code and not send the next. Each look-up read all 6 million members.

## Which database

| option | verdict |
| --- | --- |
| bbolt or Pebble | One process owns the file, so every command would have to talk to a daemon. Not built. |
| SQLite through `modernc.org/sqlite` | Not built. The driver below lets Go code stand under SQLite's files, which the power-cut test needs. |
| SQLite through `ncruces/go-sqlite3` | Chosen. It has no cgo, and has page checksums, which replace the old file's SHA-256. |

Inserting a million rows in key order took these times, under a load of about 100:

| layout | one row to a statement | 50 rows |
| --- | --- | --- |
| a column for each field | 2.0 s | 1.5 s |
| key, slot and the packed row | 1.4 s | 0.9 s |

So the row stays packed, and its key is 63 bits of the id's hash, which needs no second index. Two of 6 million ids collide about once in 500,000 rolls, and the import then says so.
The first import builds a new file without a journal. The index of words takes 69 s, so it waits for the desk's first start.

The first whole import took 23 s against the old 16 s. To win that back, the list's two hash tables were split over the cores, and rows are sorted and copied together ahead of SQLite's one thread.
These are alternating runs against 5cb1a39, on 32 shared cores. The first row is from before the search for duplicates got a cheaper hash. The new import is level only while cores are free, since it does half as much work again.

| load | new, s | old, s | processor time, new and old |
| --- | --- | --- | --- |
| 55 to 220 | 22.8, 26.3, 30.4 | 22.6, 27.9, 22.1 | 78 and 48 s |
| 290 to 700 | 55.5, 38.8, 34.4 | 41.7, 34.0, 21.9 | 62 and 45 s |
| 55 to 85 | 17.9, 21.2, 21.0 | 22.6, 20.0, 26.1 | 72 and 49 s |

## What went wrong

- **The library panicked** within seconds of twenty clerks working beside a mailing. With checksums on, it withdraws a memory map that it has already offered, and a checkpoint then
  calls it. The tests had missed it, because their own file system hid the map. That file system is now the program's, and a test with eight writers fails without it.
- **The library does not sync the folder** when it makes a write-ahead log, and makes that file readable by all. So the store makes the log itself, and keeps it.
- **A power-cut test with the sync taken out never ended,** since no write failed after the cut. It now stops by count.

## Smaller choices

Jobs for everyone take a lock each, so that two mailings cannot send the same codes. Work for a named member takes none. A mailing reads each member again just before their mail, so it sees what a clerk has done.

The old address is told before the change is saved. The other order would let a crash hide a change. A refusal does not stop the change, since a dead address is the usual reason for one.

An erasure overwrites the database and its log. Parts of the log that were cut off earlier may stay in the disk's free space, as replaced files did before. Encrypting the pages under a key that
is then destroyed would close that, and was left out to keep the file readable by other tools.
