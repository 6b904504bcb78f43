# A registrar of 60 million members

**The problem.** 4 GiB allows 71 bytes for each of 60 million members, and a row has about 100. An import of 6 million took 2.1 GiB, since it held the list and its tables of ids and likenesses.
The slot file, its digest, a listing and a mailing each held every member too, and a slot file could have only 1 GiB. The desk's search already took up to 195 ms at 3 million.

## One sorter

Everything that is as long as the list now goes through `spill.Sorter`. It sorts 64 MiB at a time, writes those runs to a file, and merges them as they are read. A short list never leaves the first run, so all sizes have one design.
The file has no name and its key is only in memory, so a kill leaves no member behind. It lies beside the data, since the temporary folder is often memory itself.

The database is in the order of its ids' hashes. The list and the slot file are sorted into the same order, and the three are compared in one pass. Duplicates are neighbours in a second sort, of likenesses, and only those rows go through the old rules.

| set aside on paper | why |
| --- | --- |
| The list in a table of the database | Its indexes would take 300 million inserts at random places, and `roll check` has no database. |
| The rows in a file, and the hash tables in memory | Four likenesses and a key need over 60 bytes a member, and each look-up is a random read. |
| The difference on the disk too | Every rule of the import would have to be written again. So a list can change or strike at most 3 million members, and add any number. At 6 million, 2.95 million changes took 216 s and 2.9 GiB, and a list that was cut to a third was refused after 57 s, in 1.2 GiB. Such a change was not tried at 60 million. |

A slot file is sealed in pieces of 1 MiB, each as the answer to the one before, so that no piece can be dropped or swapped.

## The desk's index

FTS5 reads every match of a name's beginning, and was filled in one transaction. At [20 µs a member](desk-search.md), that would stop every other writer for 20 minutes, and they give up after ten.
The new index has segments of a million members, each a sorted list of hashed terms with the member's number. Every beginning of a name is a term. A search checks each candidate against its present row, so nothing need ever be deleted.

| change | gain by itself |
| --- | --- |
| Segments in place of FTS5 | 6 million are indexed in 14 s. The fourth release's index, which had no beginnings, took 76 s. |
| The wider query first, no whole name twice, and the order of words kept between segments (measured together) | At 6 million, the worst of 200 wrong email addresses fell from 31 to 7 ms, and `road street` from 115 to 51 ms. |

At 60 million, 1,800 searches over HTTP by id, name, email address, postal address, beginnings and typing errors had medians of 4 to 16 ms by kind, and the worst took 72 ms.
**Two very common words that no member has together missed 100 ms:** `london leeds` took 120 ms, and `road street` 594 ms.

A search stepped from one member to the next. It now steps by groups of 64 neighbours, which the index stores as one word of bits if more than one of them has the term. So a word costs at most one step for each 64 members, however common it is.
Whole bitmaps for the commonest words were set aside on paper: they need a threshold, a second table and a second kind of reader. Reading the old blocks faster would have left the cost in proportion to the words' members.

`BenchmarkSearch` has 6 million generated members. These are three alternating runs on two cores of a busy machine, in ms, each the mean of 20 searches of the store, without HTTP.

| search | before | after |
| --- | --- | --- |
| `road street` | 63.8, 58.1, 58.9 | 6.7, 6.2, 8.0 |
| `john smith road street` | 63.3, 64.6, 64.1 | 5.6, 7.6, 7.8 |
| `london leeds` | 26.9, 22.3, 24.3 | 8.3, 5.4, 7.4 |
| `john mary` | 29.4, 24.2, 25.7 | 9.3, 12.7, 9.2 |
| the fifth and sixth towns | 6.0, 6.4, 6.9 | 7.5, 6.8, 7.1 |
| a whole postal address | 2.6, 2.4, 2.2 | 1.7, 2.9, 2.5 |
| an email address | 0.7, 0.6, 0.5 | 0.7, 0.7, 0.7 |

The database grew from 898 to 976 MB, which the figures below do not include. Indexing took 14 to 15 s, against 15 to 17.
This was not run at 60 million. Ten times the segments suggest 60 to 80 ms for `road street`, and 90 to 130 ms for the worst pair, which may still miss the goal.

## Figures

Each is one run of the real command, on three cores of a busy machine, with the files in the page cache and one replica on those cores. The lists were generated, with names, streets, towns and domains in Zipf's proportions, and 86 bytes a row.
A cell gives seconds, peak MiB of memory, and peak GB of disk with the database and the unnamed files.

| `hustings roll` | 600,000 | 6 million | 60 million |
| --- | --- | --- | --- |
| `import` | 4.1, 459, 0.08 | 33, 479, 1.3 | 337, 1,098, 13.2 |
| `slots`, whose own file of 33 bytes a member is not counted | 1.2, 162, 0.07 | 8.1, 244, 0.9 | 77, 262, 9.0 |
| `import --slots` | 5.1, 442, 0.07 | 42, 619, 1.5 | 458, 2,490, 16.3 |
| `publish` | 1.3, 94, 0.07 | 11, 167, 0.7 | 93, 925, 6.7 |
| `desk`, to its first answer | 3, 292, 0.15 | 15, 693, 1.2 | 143, 655, 10.9 |
| `import` of a later list, in which 0.15% join, leave or move | 4.5, 447, 0.17 | 39, 402, 2.0 | 369, 969, 20.3 |
| `letters`, stopped after 5,500 | 3.3, 89, 0.11 | 8.0, 322, 1.2 | 53, 1,667, 11.7 |

Letters come at 2,200 to 2,400 a second at each size, and take 7 kB each. With 60 million events that a script had put into the database, `status` took 70 s and 1.9 GiB, and `send --again --limit 3000` 201 s and 3.5 GiB.
That peak came with a third tally of the events, of nearly 1 GiB in one piece. It is now in pages, so that the collector can keep to its limit, and that was not measured again.

Alternating at 6 million, the import took 49.8, 49.9 and 46.9 s before, and 33.4, 31.2 and 34.3 s after. Its processor time fell from 119–126 s to 62–68 s. Three things changed together: the tables went, names are normalised with few allocations, and the collector no longer runs at every quarter of growth.

**The roofline.** An import of 60 million moves under 30 GB, which is about 20 s at this disk's 1.6 GB/s. I had expected the sorting or SQLite to be next. But of 10 µs a row, checking and normalising its text takes 6, sorting and merging 2, SQLite 0.9 and splitting the CSV 0.7.
So three cores allow 217 s, against the 337 measured. The rest is the passes after the reading, which use one or two cores.

## Mail

Postfix was most of the limit: on three cores that it shares with the command, a mailing reaches 900 to 1,300 a second. `BenchmarkMailing` sent 30,000 codes over TLS on a quiet machine:

| cores for both | before, mails a second | after |
| --- | --- | --- |
| 8 | 2,293, 2,476, 1,889 | 2,480, 2,460, 2,430 |
| 32 | 2,593, 2,530, 2,216 | 2,582, 2,786, 2,478 |

The one change, to how a phrase's blanks are filled, removes about 50 µs a mail from the profile, and its gain in the rate is within the noise. The benchmark's process took 480 to 500 µs a mail on eight cores, which includes the idle servers of its election. That is under a sixth of those cores.

At 60 million, `roll send` refused the default rate after 70 s, which it needs to find and sort its members. A mailing was killed after about 20,000 mails, and the next went on. Postfix's log had each of the first 50,191 members, and ten mails twice.
The first line of progress judged the pace by one mail, so it now waits for ten seconds of sending.

## Two wrong answers

Both were reproduced with the real programs.

- **`--strike` counted slots.** A member whom the first registrar had moved and then struck had two at the second. It now counts ids.
- **A rebuilt folder left a member out of every mailing.** The board keeps a request to strike for good, and only the lost folder knew that it had been taken back. Nothing shows whether it was, so the import asks for `--readmit`. The price is that importing published slots needs the board.

## Checks

The old and the new `roll check` gave the same output on 98 re-saved forms of two lists, and on 400 random lists full of duplicates. The second test first found that I tried a row's likenesses in another order.
A folder of 6 million from the fourth release, with its index, migrated and wrote the same slot file, byte for byte, in 7 s and 231 MiB.
