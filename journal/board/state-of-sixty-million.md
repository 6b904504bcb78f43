# A node's memory and restart at 60 million members

**The problem.** Every node that follows the log kept each registrar's code keys in memory, at 32 bytes a member, and a map of spent credentials, at about 78 bytes a ballot.
A review counted 157 bytes a member for a replica if everybody votes. A restart parsed and applied every entry, and a replica hashed its whole log first. Scaled from the 16 to 19 s
of a busy run with 5.8 million voters, that was 3 minutes. The goals were 40 bytes and 20 s, on disks with no room for a second roll or log.

## The result

These are `BenchmarkSize` in `party/board`, `party/issuer`, `server/keyholder` and `audit`, whose command is in the comment of `testkit/sizetest`. A quarter of the members vote, there are two
registrars, and a ballot has one element. Each figure is one run, on four virtual cores of a busy AMD EPYC with SHA instructions, and with the files in the kernel's cache.
A restart ends where the node would first need the others. The disk leaves out a replica's first list and everyone's square roots, which take 64 bytes a ballot each.

| role | members | live heap, MB | bytes a member | most resident, MB | disk, MB | restart, s |
| --- | --: | --: | --: | --: | --: | --: |
| replica | 600,000 | 10 | 17 | 139 | 110 | 0.11 |
| | 6 million | 81 | 13 | 307 | 1,102 | 0.80 |
| | 60 million | 791 | 13 | 1,231 | 11,018 | 7.4 |
| issuer | 600,000 | 12 | 20 | 74 | 41 | 0.05 |
| | 6 million | 94 | 16 | 235 | 408 | 0.40 |
| | 60 million | 905 | 15 | 1,157 | 4,082 | 4.5 |
| mixer | 600,000 | 11 | 18 | 131 | 58 | 0.15 |
| | 6 million | 68 | 11 | 242 | 587 | 1.1 |
| | 60 million | 655 | 11 | 918 | 5,881 | 8.6 |
| checker, from a folder | 600,000 | 41 | 68 | 449 | | |
| | 6 million | 123 | 20 | 465 | | |
| | 60 million | 930 | 16 | 1,445 | | |
| checker, following | 60 million | 913 | 15 | 1,403 | | |

The checker read a poll of valid entries in the test suite, and no mix. About 30 MB of its heap is entries on their way, whatever the size.
The same replica needs 28 s without its saved log. With its files dropped from the kernel's cache, it needs 8.5 s with the saved log and 37 s without. A start reads 4.5 GB, of which 3.8 are the roll, so a cold disk of under 250 MB/s misses the goal.

A rehearsal with a real roll of 60 million, one registrar and three replicas opened after 107 s, with the generator and every node on the same four cores, and passed. No process used more than 660 MiB.
Nearly all of a replica's 97 processor seconds go on checking that the keys are valid elements, which it does on all cores before the entry is ordered. Applying one registrar's entry then takes under a second.
The second checker verified that record in 31 s and 2.1 GB, since it holds the roll in memory.

## The roll's keys

They stay in the chunks' own files, so there is no second copy. A key that changed on disk would make one replica take a good batch for void, and sign another log than the rest.
So memory holds a 16-byte tag for every 32 rows, and each read is checked. After a failed check the chunk is fetched again and kept in memory. If no copy comes, the failure is an error and never a verdict.

| way to read a random row, with its check | µs, three runs | verdict |
| --- | --- | --- |
| `mmap` | 0.98, 0.97, 0.97 | The 3.8 GB would count as resident, which takes the checker past 4 GiB. A cut file or a bad sector is a signal, and Windows needs other code. Only this read was tried. |
| `pread`, on a file that stays open | 1.9, 1.8, 1.6 | Built, for as many files as a sixteenth of the process's limit allows. |
| system calls to open, read and close | 5.5, 5.6, 6.4 | Built, for the other files. 0ae5b325 used it for all, and 4f5cab35 undid that. |
| `os.Open` for each read | 10.9, 10.8, 10.4 | Only on Windows. |

I first assumed that the limit on open files would always be high, as it is under the release's service. Under a limit of 20,000, most of the 3,662 files cannot stay open, and that was part of why the checker took 23 times as long for ten times the members.
After the change to plain system calls, a follower took 413 processor seconds, where the check of a folder had taken 572. A limit of 65,536 keeps them all open.

## Spent credentials

A keyed hash of 108 bits stands for each, in tables that grow one at a time: 22 bytes a ballot. The key is drawn at each start and never stored, so the saved log holds whole credentials, at 18 more bytes a ballot.

## The saved log

| option | verdict |
| --- | --- |
| Write the state's tables now and then. | Not built. Each save is 600 MB, needs a pause or a copy on write, and has two copies on disk for a moment. Every new field would need code. |
| Keep the old saved log, whose entries were expanded and applied one by one. | A mixer had taken 2.1 to 3.6 s for a million voters, which scales to 30 to 55 s. |
| Append the notices whole, and only the slot or credential of each voter's entry. | Built. The state changes for a claim or a ballot only through that `Use`, and a new kind of notice needs nothing. |

Setting the tables' cells in 16 lanes, on all cores, took a replica's restart at 12 million members from 1.98, 2.10 and 2.13 s to 1.42, 1.57 and 1.40.

A mixer's file still holds the ciphertexts, which its first list holds too. Without them it would need each box's unfinished block, and a small box's ballots lie all over the log.
The file goes at the close, long before a mixer's disk peaks, and it mends any chunk that a power cut took.

| what can be wrong | what happens |
| --- | --- |
| The file is cut, damaged or another party's. | Its HMACs end it at the last good seal. |
| It is ahead of a rolled-back log, head or note. | It is cut back to that size. |
| It is of another branch. | A replica compares the seal with its own log, and a mixer with the board's. Both then begin again. An issuer used to stop signing for good. It now sees that the file conflicts with its stored head, deletes it, and starts again. |
| A replica's old entries are damaged. | Every read is checked against hashes that lead to the log's root. A scrub reads them all after the start, in 6.6 s, or 18 s from a cold disk. If it fails, the replica deletes the saved log and starts again, as it would have at once before. Until then `/healthz` fails, so nobody takes it for a whole copy. |

`TestEverySealGivesTheCheckedState` compares whole states by reflection, at every seal of twelve random elections. It failed when I added a field that counted the bytes of voters' entries.

## What `max_members` bounds

A roll entry beyond the limit is refused before its blob is fetched. I found one cheap way past the estimate: a registrar could dispute every slot with one entry, and each took a place in a map. They now share a word among 64.
Two dearer ways remain, and both grow only in step with the limit. Each reissue, strike or removal is an entry of its own, and takes a few hundred bytes. A chunk of under 2,048 rows stays in memory.

## Not done

After the close, a mixer and the checker free the keys' tags and the spent credentials. They keep the 4 bytes a slot that paper marks are checked against, and the roll's files. A replica that restarts makes its first list from the log again, in the background.
