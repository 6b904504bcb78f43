# Minutes after an outage, the cluster served only about three quarters of its limit

**How it showed.** The judge found it. After [the last change to the brake](a-brake-held-at-its-floor.md), `backlog-long` served 79% and 65% of its limit in its slowest 10 s. `backlog-down` served 65% and did not drain.

**Evidence.** A copy of the judge counted the devices at each step of a visit, and their connections. Its load and its checks were the same. The nodes shared three cores of a busy machine.
In `backlog-long`, with a limit of 251 a second, the cluster served about 178 from 25 s to 80 s after the repair. At the end of that stretch:

| where the devices were | how many |
| --- | --- |
| trying their links, without the page | 20,053 |
| loading the manifest and the keys | 106 |
| at the press on Cast, mostly asleep between rounds | 720 |
| claiming or casting | 403 |

So nearly all waited where they should, and few pages were served in vain. The first 20 s had looked better only because 3,200 devices already had the page.

**Cause.** No single waste explains it. Three seem to add up, and much of the nodes' work does not shrink with the rate, so each costs more voters than its share of the time.

- The crowd opened 2,200 connections a second to the replicas. Turning them away took about 7% of the nodes' time.
- The brake let in so many that a claim took 1.0 to 1.4 s by the median. A device asks a second node after 1 s. A voter then cost about 2.9 handshakes at issuers and 1.25 at intake nodes, where an unhurried one costs 2 and 1. Handshakes are the largest item in the profile.
- Batches were no larger than while the limit was measured, since the nodes are strained then too. So nothing won the rest back.

`backlog-down` held when it was counted, at a limit of 159, so its stall was not seen from inside. In the failed run the status showed every replica well and every issuer overloaded, which fits a brake that let in too many.

**Fix.** A submission is slow after 450 ms in place of 550 ms. While a replica's brake turns voters away, its batches are six times as far apart as usual, in place of three.

**Trials.** Three runs of `backlog-long` changed the settings every 20 s. Each figure is the voters a second in the last 14 s of one stretch. The machine's speed varies by a fifth, and a stretch inherits the queues of the one before, so these are only hints.

| slow after | batches | other change | limit 226 | limit 221 | limit 219 |
| --- | --- | --- | --- | --- | --- |
| 550 ms | 3 | none, as before | 225, 235 | 254, 205 | |
| 550 ms | 6 | | 218, 241 | | |
| 900 ms | 3 | | 192 | | |
| 900 ms | 8 | | 201, 204 | | |
| 1,100 ms | 12 | | 179 | | |
| 350 ms | 3 | | | 205 | |
| 450 ms | 6 | none, as now | | | 271, 291 |
| 450 ms | 6 | only 64 handshakes may wait | | 250 | 239, 236 |
| 450 ms | 3 | the same | | | 239, 234 |
| 550 ms | 6 | the same | | | 223, 209 |
| 550 ms | 6 | the same, and issuers hold handshakes at 3 s of work | | 208, 180 | |
| 550 ms | 6 | the same 64, and the brake also tightens while too few issuers are well | | 243 | |
| 550 ms | 3 | the same 64, and a brake that moves more gently | | 234 | |

**Judged runs.** Each scenario ran once with the fix, on 11 cores of a busy machine.

| scenario | limit | slowest 10 s | backlog |
| --- | --- | --- | --- |
| `backlog-long` | 195 | 171, or 88% | It fell from 12,558 to 5,869 while members came at the whole limit, and all were served 49 s after the last arrival. I stopped the run before the count, to free the cores. |
| `backlog-down` | 205 | 240, or 117% | It drained in 50 s. Every promise held, and all 17,317 members got receipts. |
| `backlog-cut-small` | 208 | 181, or 87% | It drained in 60 s, and I stopped the run there. |

An earlier start of `backlog-long`, which also had the shorter line, was stopped in its set-up. The third trial above, with mixed settings, served 87%, and the first two 70% and 72%.

**The bug stays open.** Three runs do not show a cure. The runs that served 65% had limits of 233 and 239, and a lower limit makes a run easier. Without the fix, `backlog-long` served 92% of a limit of 176 and 79% of one of 199, and `backlog-down` served 97% of one of 159.
`backlog-cut`, which last served 57%, needs 16 cores and was not part of these runs. Nor were `backlog-drain` and `backlog-series`.

**A much larger crowd.** In [the judge's next run](../../testing/trials/judge-runs.md) of `backlog-long`, the machine was fast while the limit was measured, at 445 a second, and then slowed by two fifths. So 55,000 devices piled up.
The cluster served about 295 a second until 49,000 waited, and then 120 to 175, even after the arrivals had stopped. That is near the brake's floor, so I suspected the lower bound.
One trial with a copy of the judge built up such a crowd, and then changed the settings every 35 s, twice round. Other tests may have shared the nodes' cores, as they did while its limit was measured, so these too are only hints.

| slow after | batches | voters a second, with 55,000 to 60,000 waiting |
| --- | --- | --- |
| 450 ms | 6, as now | 104, 119 |
| 550 ms | 3, as before | 115, 117 |
| 550 ms | 6 | 101, 155 |
| 750 ms | 6 | 131, 151 |

The earlier settings did no better, so the change stays. The likely cause is that turning away such a crowd alone keeps three cores full, and the board slower than any of these bounds. That was not shown.

**Test.** `TestBatchesAreLargestOnlyWhileABrakeTurnsVotersAway` fails without the larger batches. Only the judge's `backlog` set shows the bound of 450 ms, or the service as a whole, since both depend on the speed of real processors.

**Cost.** While a replica turns voters away, each entry may wait up to 105 ms longer for its batches. A cluster without a crowd is unchanged.
The bound is nearer to the 400 ms that once held the brake at its floor, so a much slower machine may meet that fault sooner.

**Wrong guesses.** The waiting devices were not mostly asleep with the page, and nodes did not spend much on newcomers whom they could not serve. I expected that a longer queue would make larger batches and so serve more, but it only made more devices ask twice.
A shorter line of handshakes makes refusals cheaper, but showed no gain. A device that waited longer before it asked a second issuer would remove the second waste. That was not tried, since the waits at the close follow from that time.
