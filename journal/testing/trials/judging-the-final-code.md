# Judging the final code

After [the last judging](judging-seals-and-saved-states.md), the mix, the fronts under a crowd, the board's beat and its check of credentials all changed. I wrote none of that code.
I set out to run the judge's set `all` once at 93c31fd6, with the mix, the issuers and the backlogs first. There was time for 100 of its 116 scenarios, and 97 held.

Outside the controls, no run lost a receipt, forked the log or gave a wrong result. **`backlog-drain` and `backlog-cut-small` still break D52.**

## The runs

Each had cores of its own, on a machine whose other cores were busy. A few short builds shared them. No scenario was changed or repeated.

| scenario | verdict |
| --- | --- |
| `backlog-cut-small` | **Broke D52.** |
| `backlog-drain` | **Broke D52.** |
| `control` | failed, as a control must |
| `backlog-cut`, `backlog-down`, `backlog-long`, `backlog-series`, `blackout`, `board-out`, `browsers`, `chaos`, `cheats`, `clocks-ghost`, `clocks-late`, `close`, `crowd-out`, `custodians`, `custodians-paired`, `disk`, `dripping`, `false-fronts`, `false-witnesses`, `faults`, `flaky-close`, `forger`, `forger-cut-off`, `forger-cut-two`, `forger-dead`, `forger-overload`, `full-strict`, `halt-as-leader`, `held`, `held-clocks`, `intake-out`, `issuer-out`, `last-all`, `last-blip`, `last-host`, `last-issuers`, `last-outage`, `last-outage-quiet`, `liar`, `liar-cut-off`, `liar-cut-two`, `liar-dead`, `liar-overload`, `liar-stale`, `liars-two`, `long-split`, `middle-both`, `middle-down`, `middle-one`, `middle-power`, `mixers`, `narrow`, `no-mixers`, `no-mixers-strict`, `nuisance`, `old-keys`, `pair-cut`, `pair-kill`, `pair-long`, `pair-old-disk`, `pair-one-way`, `pair-pause`, `pair-power`, `pair-rollback`, `pair-wipe`, `power`, `quiet`, `replaced`, `revenant`, `roll`, `saved-logs`, `saved-states`, `slow`, `splits`, `stale`, `three-lost`, `three-lost-late`, `three-lost-one`, `three-stale`, `true-cut`, `true-mixed`, `true-pause`, `turns-long`, `turns-short`, `twin-split-2`, `twin-split-4`, `twin-split-5`, `twin-stale`, `twins`, `twins-two`, `two-mixers`, `unseen-hiccups`, `unseen-intakes`, `unseen-issuers`, `weak-close`, `withdrawal`, `within-steps` | held |

**These did not run:** `clocks`, `control-stale`, `control-two`, `forger-long`, `full`, `halt-as-follower`, `halt-as-follower-dead`, `halt-as-leader-dead`, `lame-restart`, `loops`, `loops-strict`, `moves`, `one-way`, `rolling`, `slow-disks`, `split-close`.

In `cheats`, nobody named the mixer with the false proof, as before. That gap in the scenario is not mended.

Other outsiders made these runs earlier. Those before them are in [the first judging of this release](judging-the-fifth-release.md) and in [the runs of earlier releases](judge-runs.md).

| code | scenario | verdict |
| --- | --- | --- |
| 05e97ee3 | `blackout`, `faults`, `last-all`, `last-issuers`, `last-outage`, `saved-states` | held |
| 645f0ee5 | `false-fronts`, `last-issuers` | held |
| | `blackout` | It was cut off, with no verdict. |

## The backlogs

| scenario | limit a second | coming a second | served in the slowest 10 s | drained |
| --- | --- | --- | --- | --- |
| `backlog-cut` | 1,039 | 780 | 121% | in 48 s |
| `backlog-cut-small` | 487 | 365 | **75%** | in 101 s |
| `backlog-down` | 318 | 238 | 127% | in 40 s |
| `backlog-series` | 447 | 335 | no backlog stood for long enough | in 28 s |
| `backlog-long` | 414 | 414 | 102% | 32 s after the last arrival, which it allows |
| `backlog-drain` | 482 | 361 | **78%** | **only 16 s after the last arrival** |

`backlog-drain` missed both of its checks: 80% in every 10 s, and a drain within 180 s while voters keep coming. Its 22,569 waiting devices fell to 5,376 in that time. All 97,365 voters got receipts.
The nodes' three cores were 99% busy throughout, and served 94% of the limit on average, where a drain needs 99%. So service no longer collapses, but there is no processor time to spare. I took no profile, and did not find the cause of the slowest 10 s here or in `backlog-cut-small`.

The same cluster on the same cores measured limits from 318 to 487, and the two runs that failed had the highest. So the passes owe something to their lower limits.

## Changes to tests

**The history check now hears of every order to lie (ede8d359).** With the random seeds 12004 and 12062, a replica that was not noted as a liar served a checkpoint that did not stand. The change supposes that it had been given the order, and had passed it on after 3 s. The evidence supports that.

- In 12062 the liar's wrapper wrote in that replica's own log that it could not sign a second log, because it had read back a checkpoint with one signature. That code runs only under an order to lie. The false checkpoints came at 6.7 to 7.4 s and at 12.9 s, while the order went round from 0.5 to 33 s.
- In 12004 the order was due at 0.5 s, and reached the noted liar at 3.67 s, so one replica had it before. The one false checkpoint was noted 62 ms later. No log names that first replica, so this rests on timing alone.
- I tried to rebuild the false roots from the true log and the liar's stray entry. That failed for the noted liar's root too, so it shows nothing.

The check is as strict for a replica that had no order. One that passed an order on is excused for 18 s, and only for checkpoints that do not stand. In a long outage that can cover several replicas.
A standing checkpoint of another log is never excused, and an order that was passed on does not count as a fault that fired.

| change to the judge | as strict? |
| --- | --- |
| Everything from 71c1c854 to 93c31fd6 | Yes. Only one sentence of its README changed. |
| The backlogs' rolls grew from 120,000 to 200,000 members. | Yes. The load follows the measured limit, and not the roll. No limit changed. |
| `held` has a hold of 110 s in place of 70 s, and a shorter and lighter poll. | Yes, for D84: the mixers have longer in which to leak a share, and a late fault is a missed set-up. Here they were healthy 57 s before the end. The first version was never committed, so I could not compare the loads. No scenario holds a long list under a seal. |
| `last-*`, `turns-*` and `true-*` have twice the cores. | Their limits, times and load are the same, and a fault that misses the deadline is now noticed. But they no longer try a close on starved cores. The reason was a set-up that had become slower, which more cores do not mend. |

## The promises

Every row of the earlier list, B1 to B18 and D1 to D71, is in the judge's. B9 is stronger, and D24, D33, D45 and D48 changed as this release allows. I brought D11 and D12 to the 30 s that it also allows, and mended old quotations in B12 and B17.
Every Go test that the list names exists. Against that list, `docs/promises.md`, `docs/security.md` and the README at 93c31fd6 differ in these ways.

- They say that service can fall below its limit under a crowd, which is the open bug in D52.
- D69, that a party which moves cannot name a local address, was dropped when the limits moved to `docs/security.md`. The code still has the rule.
- D44 and D45 have conditions on restarts that the list lacks. The fourth release had such conditions too.
- D61 gives 45 to 49 s for 6 million ballots, on the third release's machines. The README gives 49 to 53 s, where the fourth release takes 67 to 73 s. I left the row as it was.
