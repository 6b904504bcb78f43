# A standing crowd sent most ballots twice

**Who found it.** The judge's `backlog` scenarios, which had [failed for three releases](../a-crowd-at-bounded-cost.md).

**Method.** `perf` sampled the nodes' three cores and the generators' eight through a run of `backlog-drain` at 482cb741, and the judge's history gave the requests. That run held, with 82% of a limit of 399.
These cores were reserved, but the machine's other 20 were full, and the judge's measure of a core's speed ranged from 23 to 57 over the runs below. A build of mine on a twelfth core may have begun this dip.

| | 10 to 20 s after the repair | the slowest 15 s |
| --- | --- | --- |
| voters a second | 510 | 345 |
| a ballot's median time | 0.6 s | up to 1.2 s |
| ballots that were sent again | 4% | 46%, and 65% in the slowest 10 s |
| issuers, in cores | 1.22 | 1.17 |
| intake nodes, and their handshakes alone | 0.53, 0.23 | 0.54, 0.21 |
| replicas | 0.85 | 0.85 |
| mixers | 0.38 | 0.43 |
| generators, and their handshakes alone | 3.85, 0.60 | 4.33, 0.59 |

**Cause.** Under a crowd a ballot takes 0.6 to 0.8 s, and a device sent it to a second intake node after 1 s. So a moment of slower cores made most devices do that, and their handshakes kept the cores slow.
By the code, a node also sent a whole batch to a second replica after at most 1 s. The generators' arithmetic for each voter took a fifth longer in the dip, so slower cores explain about half of it.

**Fix.** A device waits 2 s for an intake node, which is when the nodes themselves cut the claims back. It still asks the third after 3 s, so no wait at the close changes. A node or shared client waits for at least twice the usual answer.
In a later run of `backlog-cut-small`, at most 1% of the ballots in any 5 s of the backlog went twice.

**Tests.** `TestWhatTakesTheUsualTimeIsNotSentTwice` and a case of `TestGather` failed without it. `web/client/client.test.ts` has the page's waits.

**Cost.** A member whose intake node is silent waits 1 s longer.

## The judge

One run of each at 0483d68b was fixed beforehand, since three would have taken almost two hours. All six held.

| scenario | limit | slowest 10 s | drained after |
| --- | --- | --- | --- |
| `backlog-cut-small` | 498 | 93% | 63 s |
| `backlog-cut` | 827 | 102% | 59 s |
| `backlog-long` | 340 | 95% | not in 180 s, and it need not |
| `backlog-drain` | 366 | 106% | 86 s |
| `backlog-down` | 322 | 116% | 60 s |
| `backlog-series` | 372 | no backlog stood for long enough | 41 s |

**That does not show a cure.** Four of those limits are low, and the old code held its one run too. Two earlier trials of `backlog-long` had both longer waits, and were stopped before the count.
One served 83% of 456. The other, which also switched between the settings below, served 63% of 568 while the shared disk took 0.3 s for a sync, and about 73% before that.
The limit is measured once, for 10 s, so a run fails if its cores are a fifth slower at any later time. It needs runs on a quiet machine.

## Ten times the limit

This is `tenfold.json` with 50 s of the crowd, new devices and fresh connections. The issuers shared one core, the other nodes three, and the load had eight. Each run was stopped before its history check.
A limit is the best 10 s of a run with rising steps.

| code | limit | arrivals a second | ballots a second, in each 10 s |
| --- | --- | --- | --- |
| 482cb741 | 449 | 4,000 | 311, 375, 390, 417 |
| the ballot's longer wait, and a gate that rests | not measured | 4,000 | 387, 406, 395, 413 |
| 0483d68b | 436 before, 509 after | 4,500 | 364, 374, 342, 319 |
| the same | the same | 4,500 | 315, 341, 344, 350 |

So the goal of 80% is missed, and this stays open. A further limit, measured twenty minutes later, was 375.
The profiles show no one waste. Arithmetic took 14% of the issuers' core at the limit, and 11 to 12% under the crowd, where writes and memory each took a few points more.

## Tried, and not kept

- A gate that looks every 32 ms under a standing crowd, in place of every 1 ms. The issuers' time in the scheduler was 6% either way.
- In one run, settings changed every 12 s: a room that keeps claims at 1.0 s in place of 1.3 s, a wait of up to 3 s before a claim goes to a second issuer, and that with a beat of 400 ms. The intake nodes' share of the cores, which follows the useful work whatever the cores' speed, was 0.44 to 0.50 under each.
- About 5% of claims still go twice, and a quarter in a dip.

## Must a backlog drain near the limit?

ad3ab6d2 dropped the demand that `backlog-long` drain. A model that had no part in that change checked it.
After an outage of 60 s at a share *s* of the limit *L*, the judge wants 57*sL* worked off in 180 s, while *sL* a second keep coming. That takes 1.317*sL* a second.
At the whole rate, a system could pass only if the judge had understated its limit by a quarter. One that serves exactly its limit passes up to *s* = 0.759, so the three quarters of `backlog-drain` leave it 1%.
No other scenario's share has ever changed. The demand is not restored.
