# A voter's wait, stage by stage

[One beat](../../board/one-beat.md) missed two goals: a p99 of half the fourth release's at 3,000 voters a second, and 60,000 entries a second at a p99 of 150 ms. **Both are still missed.** The median on a quiet board is no longer worse than the fourth release's.

Runs had a machine of 32 vCPUs with AVX2 for every node and the load. Rehearsals are `docs/workloads/cost.json` with seed 4 and other arrivals, on shared connections without TLS.

## Where the time went

A throwaway build noted the time of each entry at each stage. These are means in ms, before this work.

| stage | claim, 80 a second | ballot | claim, 3,000 a second | ballot |
| --- | --- | --- | --- | --- |
| the device makes it, and it reaches its node | 3 | 1 | 9 | 2 |
| the wait for the beat | 25 | 11 | 13 | 13 |
| the replica waits for other clients | 3 | 3 | 3 | 4 |
| its check | 1 | 2 | 5 | 8 |
| the leader waits for every replica's batch | 8 | 8 | 8 | 7 |
| two votes, and the others' check | 5 | 5 | 12 | 11 |
| the log's sync, the checkpoint and the answer | 3 | 3 | 5 | 7 |
| the issuer reads the log and signs | 5 | | 9 | |
| the other shares, and the way back | 10 | 5 | 14 | 7 |
| unblinding | 4 | | 10 | |

I expected syncs and rounds to stand out. But the way back took 15 ms on an idle machine. That was the [cork](../../board/replica-cost.md) on public sockets, which a voter met three times, once between issuers.

## What each change gained

| change | by itself |
| --- | --- |
| Only members' own TLS connections are corked (1b787cd4). | At 3,000 a second the way back fell from 21 to 11 ms. A member who reaches a node with no proxy still meets two of the three corks. |
| [One test for many batches](../../board/one-test-for-many-batches.md) (a5c48238) | At 3,000 a second the replicas fell from 6.5 to 5.9 cores, and their stages by 6 ms a voter. |
| A busy board's beat is 20 ms in place of 25. | In one pair of runs the median fell from 130 to 118 ms, and the middle second's p99 from 178 to 157. The replicas rose from 5.9 to 6.3 cores. |
| Below 300 entries a second the beat is 10 ms in place of 50. | At 80 voters a second the median fell from 99 to 73 ms, in different sittings. The replicas rose from 1.7 to 2.2 cores, which they have to spare at that rate. |

All four together ran in turn with 6d2e7fdc, for 10 s each.

| ms | before | after |
| --- | --- | --- |
| 80 a second: median | 107, 105, 105 | 73, 74, 71 |
| p99 | 164, 158, 155 | 117, 170, 150 |
| 3,000 a second: median | 155, 141, 143 | 123, 125, 122 |
| p99 | 250, 213, 220 | 174, 182, 181 |

## Against the fourth release

These ran in turn, for 8 s and 20 s. **The host was busy,** and more so in each turn: the vCPUs waited 14 to 84 s for it in a run, against at most 6 s in the table above.

| ms | 3dc2007e | after |
| --- | --- | --- |
| 80 a second: median | 93, 92, 90 | 74, 76, 84 |
| p99 | 145, 137, 134 | 135, 152, 185 |
| 3,000 a second: median | 214, 219, 247 | 124, 131, 140 |
| p99 | 410, 377, 453 | 173, 220, 244 |

The last row's ratio is 0.54, which flatters. On a quiet host the fourth release has had 250 to 285 ms, which would make it 0.64 to 0.73.

## The board alone

This is `BenchmarkEntries` with `-rate 60000 -seconds 5`. The rates include the last waits.

| sitting | before: entries a second; p99 in ms | after |
| --- | --- | --- |
| without the new beats | 45,400, 54,800, 51,300; 2,463, 647, 1,292 | 57,100, 54,400, 49,900; 342, 832, 1,940 |
| with them | 54,600, 51,600, 55,400; 557, 832, 447 | 50,500, 56,900, 51,300; 1,469, 272, 1,201 |
| the same, with a context for each voter | 52,400, 55,500, 55,700; 665, 392, 400 | 57,500, 56,200, 57,100; 337, 451, 354 |

In the worst runs the replicas had time to spare, and the largest stage was from the checkpoint to the client's check of its answer. All the benchmark's voters waited on one context, and so took one lock.
Each now has their own, as a request does, and none of six runs collapsed. I did not prove that lock to be the cause. The gain in the last row is no larger than the spread.

The machine is full at this rate, and four fifths of a replica's time is checks. A profile with large blocks, from before this work, gave 17% to the hash's square roots, 16% to the sums of Schnorr proofs, 14% to tests of membership and 11% to digit sums.
One run with `GOMAXPROCS=8` gave 58,000 a second at 227 ms, so some of the rest is that every process takes all 32 cores for its own.

## What failed

Each of these is one or two runs.

- **Checks in smaller batches** (16 ballots) with a linger of 1 ms took 8 ms from the median and nothing from the middle second's p99, for a tenth more of the replicas' time.
- **A beat of 17 ms** was no better than 20. The leader's own pace is 15 ms, or 30 while a batch is missing.
- **No beat at all on a quiet board** gave a median of 61 ms. A client could then fill its 16 connections with one entry each, as soon as a replica stalls.
- **1 MiB of zeros ahead of the votes** saved half a millisecond a round.

## The set-up on one core

On one core of a busy machine, in turn, 3dc2007e took 6.8, 6.9 and 7.0 s, and this release 6.9, 9.6 and 6.1. So I could not repeat 5.1 against 7.0, and changed nothing.
The largest parts of its profile are TLS handshakes, and about 50 ms in which each replica and issuer compresses the site's files.
