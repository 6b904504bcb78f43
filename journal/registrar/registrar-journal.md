# A registrar's database as a cache of its journal

## The problem

A registrar confirmed mails, corrections, envelopes and keyed papers that only `roll/` held. Release 6 then tried to notice an old copy, with counts in the key folder, corrections saved beside the backup, and a sealed note at the replicas. It asked a person about whatever it could not work out. A snapshot that took all of those back still lost envelopes with no sign, and a cancelled paper could count again. [One journal](../club/one-journal-in-place-of-restores.md) gives the remedy. This file is about fitting it under the registrar's database.

## What goes into a segment

| option | for | against |
| --- | --- | --- |
| A record for each kind of change, written by hand | It is small, and reads well. | There are seven kinds, and the next can be forgotten. Replaying one must skip its conditions. |
| The SQL statements and their arguments | It takes a few lines. | The text of each statement would become a stored format. |
| The database's pages | It knows nothing of tables. | The search index would go to the store, and one event changes several pages of 16 KiB. |
| SQLite's session extension | It does this very job. | The library that runs SQLite without cgo does not offer it. |
| **The rows that a transaction touched** | One place catches every change, also a later one. | It reads each row once more. |

Only the last was built. A hook notes each touched row's id in a sorter that spills to disk, and just before the commit those rows are read and appended. A base is the same encoding of every row, so the first import, the migration, a rebuild and a replaced journal share one writer and one reader. While this was being built, the import gained a new kind of event for answers about columns, and the journal carried it with no change.

Clerks, the count of attestations, the papers that a signer intends and an old club's salts were files in the key folder. They are now named notes in one table, with their old contents, so the migration copies bytes.

## What the fence alone missed

**A write can be up to date and still rest on old reading.** A command checks the envelopes under a lock of its folder. Another machine records one more, and a desk beside the command catches up with it. The command's write then finds its number free, and it attests without that envelope. So whoever takes a lock of the folder also notes how often the database has caught up, and its writes fail once that has changed. Other writes carry their own conditions, which already served between processes.

**A kill could still lead to a question.** Release 6 trusted a replacement only once it had noted the board's receipt, since an old copy might have missed a second request. A kill between the two left the member in doubt, journal or not. A request that is in the journal now counts as known. The price is one case after a lost journal: a request that failed before the copy excused a later one for the same version, until [that was mended](trials/trying-the-registrar-from-outside.md).

**Deleting `roll/` was a way to begin again.** It now brings the same roll back. A wrong first list is mended by importing the right one. The one registrar who could not do that, having taken an unpublished draw with `--trust-slots`, now gives it up by itself while the board shows that it has published nothing.

**A slow store would starve other processes.** The pause between one process's transactions ran from start to start, which leaves no gap once each holds the lock for 50 ms. It now runs from the end of one. This was reasoned, and not measured.

## Mail

With a bucket that takes 50 ms a write, 10,000 mails over 32 connections went at 140 a second when each connection waited for its own outcome (one run). With a queue that one writer drains, three runs gave 1,830 to 1,845. A crash now repeats the mails whose outcomes were queued, at most about a thousand.

The first version also reported progress only after the write. Two tests that hold a mailing still from that report then failed, and it gains nothing, so only the final tally waits for the journal.

Strikes and replacements still wait for the store one by one, 16 at a time. That was not measured with a slow store.

## The import

Four alternating runs on 6 million members took 1.09, 1.23, 1.17 and 1.06 times as long as release 6, in the same 600 MB. Other tenants stole about 7 processor seconds in each of the two slower runs, and the processor time rose by 6 to 13%. The aim was a fifth at most, so the base is simply read back from the finished tables. Feeding it from the import itself would have been a second writer. An import that draws all the slots again goes through the hook, and took 1.25 times as long in one run.

## What could not be deleted

The design expected the guessing to go whole. The deposits, the saved slots and corrections, the counts, the numbered gaps among envelopes and five commands did go. But a folder that release 6 restored has gaps in its history, with undecided papers and doubted addresses, and it must go on. So does one whose local journal was lost with its machine. What reads those gaps stays, in files named for the migration.

The design would have asked about each at the migration. That would stop a service at its first start, and most of those papers never come back. So `paper mark` asks when an envelope depends on one, and a mailing asks for `--vouch`. These are the old `paper decide` and `roll confirm` as flags, and a book with a whole journal never asks for them.

In all, about 2,730 lines of the program were deleted and 2,770 added, and 690 lines of tests were deleted and 1,080 added. About 980 lines serve migration and lost journals.

## The default costs something

Release 6 could rebuild a lost machine's slots from a file beside the backup and the member list. With a local journal, that now takes a copy of `roll/` or another registrar's slot file, and a lone registrar with neither cannot go on. That was [put right afterwards](trials/trying-the-registrar-from-outside.md). The local journal lies outside the working folder, since one inside would be copied and put back with it, and that loses facts with no sign.

## Tests

`TestEveryCopyHasEveryConfirmedChange` has three copies make every kind of change over a faulty store, with snapshots and lost files, and compares every table. Confirming a failed append, leaving out deletions, leaving out a table and dropping the guard each fail it or the test beside it. `TestOnlyMembersHoldCodes` runs each seed twice: with its journals, where nobody may be left for a person to decide on, and with them lost. `TestEveryPaperIsCountedOnce` now restarts from snapshots and from nothing.

With the journal in place, a database that was never synced passed the test of power cuts, since the journal made up for it. The test now checks each alone, because the folder is all that is left if the store is lost.
