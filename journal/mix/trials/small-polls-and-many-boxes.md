# Small polls and many boxes

These [rehearsals](../../../docs/rehearsal.md) ran on production groups. All twenty nodes, the checker and the generated voters shared one otherwise idle virtual machine, with 32 vCPUs of an AMD EPYC and no AVX-512.
Release 6 (6a4adab5) and release 7 (at 713876ef) took turns, three times each. The tables give every run in order, and every run passed the history check and counted every ballot.
"Stolen" is the share of the machine's processor time that other tenants took during the rehearsal. A voter's cost is the processor time of all nodes during the poll, over the number of voters.

This is the smallest workload. The others change only what the text says. One voter in a hundred is a new device, and the rest share connections.

```json
{"name": "t", "seed": 7, "members": 6000,
 "contests": [{"id": "c", "rule": "approval", "seats": 3, "candidates": 6, "zipf": 0.8, "mean_marks": 2}],
 "arrivals": [{"seconds": 5, "per_second": 200}]}
```

To repeat a run, save it as `poll.json` and run `hustings rehearse poll.json --dir run --report report.json`.

## One or two thousand ballots

The polls of 2,000 had 400 voters a second. Release 6 holds only 100 contests, so both releases made 256 boxes from 256 equal `classes` with the weights 1 to 256.
Release 7 also ran 256 equal `constituencies`, each with its own copy of the contest. The poll of 1,000 ran three more times on a second machine of the same kind.

| ballots and boxes | release | close to verified, s | set-up, s | median wait, ms | p99 wait, ms | a voter's cost, ms | stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 in one | 6 | 1.00, 1.00, 0.72 | 1.7, 2.0, 1.7 | 103, 98, 98 | 134, 149, 127 | 20.5, 19.4, 15.6 | 0.1, 0, 0 |
| | 7 | **0.56, 0.54, 0.44** | 2.6, 2.4, 1.9 | 98, 98, 97 | 137, 127, 125 | 19.5, 18.5, 15.2 | 1.7, 0, 0 |
| the same, on the second machine | 6 | 0.92, 1.02, 0.77 | 1.2, 2.0, 1.7 | 100, 100, 97 | 143, 151, 128 | 19.6, 17.7, 18.0 | 0, 0, 0 |
| | 7 | **0.39, 0.45, 0.50** | 1.8, 1.3, 1.8 | 101, 96, 99 | 138, 126, 128 | 17.2, 18.3, 16.7 | 0, 0, 0 |
| 2,000 in one | 6 | 1.18, 1.11, 1.02 | 1.2, 1.7, 1.1 | 98, 101, 96 | 152, 160, 132 | 11.1, 11.8, 9.8 | 0.1, 0, 0 |
| | 7 | **1.26, 1.19, 1.33** | 2.2, 1.9, 2.2 | 108, 104, 102 | 178, 172, 130 | 11.7, 11.2, 10.6 | 2.6, 0.1, 0 |
| 2,000 in 256, by weight | 6 | 14.8, 13.6, 11.6 | 10.2, 10.0, 8.7 | 165, 130, 107 | 284, 230, 176 | 51.2, 50.3, 49.3 | 5.1, 3.0, 0 |
| | 7 | **1.42, 1.70, 1.34** | 2.8, 2.8, 2.4 | 157, 136, 112 | 256, 216, 201 | 13.2, 12.6, 11.9 | 3.5, 0.2, 0 |
| 2,000 in 256 constituencies | 7 | **1.77, 1.34, 1.60** | 3.2, 2.9, 2.9 | 139, 138, 115 | 232, 205, 200 | 13.0, 12.6, 12.0 | 2.4, 0.1, 0 |

A poll of 1,000 is verified in a median of 0.47 s, against 0.96 s in release 6. From the officer's stop, which includes the last call, it took 0.7 to 2.5 s, against 2.0 to 2.4 s.
A poll of 2,000 in one box has gained nothing: its median is 1.26 s, against 1.11 s.
By the medians, 256 boxes take 1.13 times as long as one, and 256 constituencies 1.27 times. In release 6, 256 boxes took 12 times as long as one.

## 1,500 constituencies

Release 6 cannot hold this election. It had a million members, in 1,500 `constituencies` with `"members": [20, 3000]`. Each had its own copy of the contest, and no contest was common to all.
It took turns with an election of the same size that had that contest in one box. The runs at 2,500 a second were on the second machine.

| ballots | boxes | close to verified, s | set-up, s | median wait, ms | p99 wait, ms | a voter's cost, ms | stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000, at 3,125 a second | one | 10.2, 8.5, 9.3 | 4.5, 4.2, 3.9 | 119, 110, 113 | 223, 187, 208 | 4.81, 4.42, 4.77 | 1.6, 0, 0.1 |
| | 1,500 | **11.7, 9.9, 10.1** | 8.6, 7.8, 7.6 | 9,579, 3,139, 1,046 | 14,104, 5,718, 2,106 | 6.09, 5.70, 5.65 | 4.5, 1.0, 0.1 |
| 100,000, at 2,500 a second | one | 5.3, 5.6, 5.3 | 4.4, 4.5, 4.4 | 107, 109, 106 | 148, 171, 142 | 5.16, 5.45, 5.07 | 0.1, 1.4, 0.1 |
| | 1,500 | **6.0, 5.9, 5.9** | 8.5, 7.7, 7.9 | 289, 324, 299 | 767, 780, 751 | 6.71, 6.78, 6.64 | 0.4, 0.5, 0.5 |

By the medians, the constituencies' results take 1.1 times as long as that of one box, and a voter costs the nodes 1.2 to 1.3 times as much.

**Their voters wait longer.** At 3,125 a second this machine did not keep up with the constituencies, and the median wait was 1 to 10 s. At 2,500 it kept up, with a steady median of 0.3 s, against 0.1 s in one box.
The nodes, the checker and the generated voters then kept about 26 of the 32 vCPUs busy, against 19. For each voter the replicas took 3.5 ms against 2.4, the mixers 1.4 against 0.9, and generating the voter 3.6 against 2.1. The issuers and intake nodes took no more.
