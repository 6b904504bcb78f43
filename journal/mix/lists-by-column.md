# A mixer's memory grew with the ballot's width

## The problem

A mixer held its whole output in memory until its completion was logged, and then all its shares. At 6 million ballots of ten elements those are 2.1 and 1.9 GB, and at the widest ballot about 49 GB each.
Any output row may come from the last input row, so no chunk of whole rows is finished before the end. But a shuffle moves and changes each element of a row by itself.

[The third release's columns](columns.md) existed only on the hop. They [were deleted](bugs/seed-with-two-inputs.md) because they left before the attempt was logged, under a seed that knew no input, and stored no step.
None of that comes back. The seed hashes the whole input's name, the attempt is logged first, and each chunk of each column is a stored step.

## The layout

| option | for | against |
| --- | --- | --- |
| Keep rows, and sort on disk. | No format changes. | It writes and reads each list once more, in sealed buckets, and allows no overlap of hops. |
| All of one column, and then the next. | It is the order in which a shuffle reads. | Checks and decryptions go by rows, so they would stall until the last column began to arrive. The ballots' list would have no stable prefix during the poll. |
| **Blocks of 32,768 rows, each with one chunk for each column** (chosen). | Everyone but the next mixer fetches in the index's order, as before. A list of whole rows is the case of one wide column, so there is one code path. | A hop must ask for its chunks in another order. |
| Columns only for lists of more than one chunk. | A small box has fewer files. | No small record would show that the two checkers agree on the layout. |

Only the chosen one was built.

A column is stored as soon as it is whole, and what is stored can be fetched. So nothing of a column is stored until all of its input has been decoded (`TestNoPartOfAnUnfinishedColumnLeaves`).
The output's only copy is now on disk. A damaged chunk used to be replaced from memory. It is now made again from the stored steps, and kept only if it has the same hash (`TestADamagedOutputIsMadeAgain`).

## Shares

The first 256 MiB stay in memory, so 6 million narrow ballots wait for no disk. The rest go to files, each under a key that exists only in the process.
Shares that are made ahead belong to a list that nobody has checked, perhaps the unmixed ballots. So I did not put them among the stored steps, whose key derives from the mixer's lasting secrets.
A file is sealed in pieces of 32 KiB, so a slow borrower holds no whole chunk in memory. A mixer that finds a file damaged publishes its shares in full at once (`TestDamagedSharesDelayNoResult`).

## Measurements

```sh
go test ./internal/server/keyholder -run none -bench Memory -benchtime 1x -ballots 6000000 -candidates 340
```

That is one mixer's shuffle, proof, own check and shares, with AVX-512 on three cores of a busy machine. It has no network, no stored steps and no other mixer's proofs, so a real mixer takes more.
The first two columns differ only by this change. The third is after a later one, which replaced the decoded lists by a cache of square roots. Each figure is the heap's peak in MiB.

| ballots | elements | by row | by column | later |
| --- | --- | --- | --- | --- |
| 1,000,000 | 1 | 655, 667, 699 | 607, 607, 615 | 467 |
| 6,000,000 | 1 | 3,011 | 2,587 | 1,667 |
| 200,000 | 10 | 639 | 639 | not run |
| 800,000 | 10 | 2,183 | 1,739 | 1,047 |
| 6,000,000 | 10 | not run | 1,011 | 2,251 |

I had expected the small wide runs to fall further. Most of their memory was the decoded lists, which were kept whenever they fitted in 2 GiB. At 6 million wide ballots they did not fit, which is why that run is the smallest.

| processor µs a ballot | by row | by column |
| --- | --- | --- |
| shuffle, 1 million of one element | 4.46, 3.55, 4.08 | 3.96, 4.22, 3.96 |
| all stages, the same runs | 20.1, 18.8, 17.6 | 19.5, 17.4, 17.1 |
| all stages, 6 million of one element | 18.6 | 17.9 |
| all stages, 800,000 of ten | 82.3 | 79.5 |

So it costs no time that these runs can show, though each column derives the rows' randomness again.

## What it costs

A list has at least one file for each column. The ballots' list gathers a whole block in memory, which is 1 MiB for each column.
A chunk of plaintexts has 1/*w* of a block's rows, and reads that block's *w* chunks. I estimate that at a twentieth of the step for ten elements, and as much as the step itself for 256. It was not measured.
