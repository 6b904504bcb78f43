# The seventh release, timed

[The manual](../../../docs/performance.md) has the results. This file has the rest of the method, and what else the runs showed.

## The method

Each sitting had a fresh machine of 32 vCPUs with AVX2, on which the two commits took turns, the older first, three times each. The workload was `docs/workloads/cost.json`, with seed 4, one member for each voter, and these arrivals. About 99% of the voters cast a ballot that counts.

| poll | seconds | voters a second | flags and faults |
| --- | --: | --: | --- |
| a million | 250 | 4,000 | `--save` once for each commit, and then `--from` |
| 201,000, against fea2789 | 67 | 3,000 | the same |
| 100,000 | 25 | 4,000 | none, and then `slow` for `mixer:4` at a share of 0.6, from `close+0s` |
| 1,000 | 5 | 200 | none |
| new devices | 15 | 1,000, 2,000, 3,000 | `--new-devices 1 --fresh-tls`. The first is also the poll of 15,000. |
| a faulty replica | 10 | 1,000 | the same, and `destroy`, or `slow` at a share of 0.1, for `board:2` from `voting+0s` |

Other tenants took 592, 11 and 6 processor seconds from release 6's three passes of about six minutes, and 73, 5 and 3 from release 7's of five. Of those, 251, 8 and 4 fell in release 6's million, and 14, 1 and 1 in release 7's.
So release 6's first pass is no fair comparison. The last two passes alone give the million the same ratio, 0.90.

## What the manual leaves out

| | release 7, f7726631 | release 6 |
| --- | --- | --- |
| the replicas' processor seconds after the close of the million | 483, 420, 428 | 555, 464, 449 |
| median and p99 wait while it was filled, in ms | 148, 278 | 164, 373 |
| seconds from the officer's stop to the result of 1,000 | 3.47, 3.36, 2.66 | 2.41, 3.29, 2.39 |
| a new device's cost at 2,000 a second, in ms | 6.3, 6.2, 6.4 | 8.9, 8.3, 8.4 |
| p99 beside a dead replica, in ms | 284, 272, 292 | 284, 237, 264 |
| p99 beside a slow one | 347, 272, 636 | 848, 871, 926 |

**From the officer's stop, the poll of 1,000 is no faster.** The last call and the close took 2.2 to 2.9 s, against 1.2 to 2.1, which is more than the mix gained.

Release 6 takes the time for which a poll lay saved as an outage, and waited 57 s before it closed the million. That is outside the key number.

The slow mixer made the result 1.09 times as late. But all nodes shared the cores, so it could catch up on cores that others left idle. A slow machine of its own costs more.

Release 5 took 36 to 38 s for a million on such a machine, in another sitting. Its mixers did not check their own proofs and shares. The two were not timed in turn.

At fea2789 the mixers took 1,175, 1,130 and 1,074 processor seconds over a whole run from the saved poll, and at c839b2ae they took 189, 181 and 175. The older one did not keep up with 3,000 voters a second, and its median wait was 7.2 s, against 0.13.
`bench mix` of 100,000 on one core took 207 to 211 µs a ballot there, and 64 to 65 now.
