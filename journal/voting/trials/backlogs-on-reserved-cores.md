# Backlogs on reserved cores

[Earlier runs](../a-crowd-at-bounded-cost.md) of the judge's backlogs held mostly at low limits. These had eleven reserved virtual cores, on a machine whose other cores were full. The scenarios are unchanged, and the code was that of 8ac42ee8.
Each ran once, and this is every run. `backlog-cut` needs 16 cores, and did not run.

| scenario | limit, a second | slowest 10 s | drained after | verdict |
| --- | --- | --- | --- | --- |
| `backlog-cut-small` | 424 | 154% | 31 s | held |
| `backlog-drain` | 452 | 98% | 150 s | held |
| `backlog-long` | 368 | 91% | It need not, and did not. | held |
| `backlog-down` | 350 | 98% | 68 s | held |
| `backlog-series` | 233 | No backlog stood. | 19 s | held, at a low limit |
| `tenfold`, which is new | 143, on two cores | 153% | | held |
| `tenfold-issuers`, which is new | 370 | 68% | | **broke D52** |

A share above 100% means that a queue made larger batches than the judge's measure of the limit did. Every voter in every run got a receipt.

## Ten times the limit

`tenfold-issuers` gives the five issuers one core, so that they set the limit. `perf` sampled the nodes for 8 s each time. The figures are cores.

| | issuers | of that, handshakes | intake nodes | replicas | mixers |
| --- | --- | --- | --- | --- | --- |
| `tenfold`, at the limit | 0.60 | 0.08 | 0.20 | 0.52 | 0.31 |
| `tenfold`, under the crowd | 0.78 | 0.11 | 0.24 | 0.53 | 0.26 |
| `tenfold-issuers`, at the limit | 0.97 | 0.15 | 0.48 | 1.31 | 0.34 |
| `tenfold-issuers`, as service dipped | 0.98 | 0.13 | 0.53 | 1.29 | 0.33 |

I found no work to remove. No function's share of the issuers' time grew by more than 2.5 points under the crowd.
In the slowest 10 s, the generators held 100,000 devices, were 84 to 91% busy and up to 2 s late, and the judge's core speed fell from 46 to 30. The profiler ran on one of their cores then.
In the five minutes after the last arrival, each 5 s served 78 to 125% of the limit. So I suspect the test machine, but have not shown it, and the bug stays open. It needs a run with the load on another machine.

## A short page that says to wait

A throwaway build greeted everyone whom its processors could take. Beyond the newcomers that a front wanted, it answered the link with one sentence and a `Refresh` header, in place of the page.

In `backlog-cut-small`, its slowest 10 s served 61% of a limit of 352, and the backlog took 109 s to drain. The issuers took 1.56 of the three cores, 0.43 of that for handshakes. So it broke D52, and was not kept.
The judge's members try their other links after such a page, each with a handshake. People who obeyed it would cost less.

## The close under a crowd

`crowded-close` must close within 110 s of the deadline, with all nodes on one core.

| code | the machine's load | the close | verdict |
| --- | --- | --- | --- |
| 8ac42ee8 | not noted | 82 s | held |
| c5ae6dca | about 400, with a set-up twice as slow | none in 260 s, at about 15 voters a second | **broke D11 and B11** |
| c5ae6dca | the same | 220 s, at about 40 a second, with five breaks in voting | **broke D11** |
| c5ae6dca | falling to 160 | 76 s | held |
| a36f742a, from before [the one line](../bugs/reservations-skip-the-queue.md), at the same time | the same | 101 s | held |

I ran the last two to learn whether the fixes had caused the failures. One pair suggests that they had not. A core that slow cannot serve the 3,000 who wait at the cutoff within that time, and nobody who was in time lost a vote.
`crowded-stop` and `torn` held at 8ac42ee8, and `ceiling`, `backlog-close` and `backlog-stop` at c5ae6dca, once each.
