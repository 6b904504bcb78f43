# Judging meetings and the new path

A model that wrote none of the changes to the voter's path, the relay, the registrar or meetings made these runs in 40 minutes, on 4 to 28 cores of a machine whose load was 90 to 410.
To get through more, I often ran several scenarios on the same cores. That was a mistake for those with time limits: eight missed one, and each needed a second run. Full cores also excuse a break in the log, so the shared runs say less about the close.
Outside the controls, no run lost a receipt, counted anyone twice or showed a fork.

| product | held | failed, as it must |
| --- | --- | --- |
| b4a69b27 | `empty-close`, `close`, `last-all`, `last-host`, `last-issuers`, `last-outage`, `last-blip`, `crowded-stop`, `issuers-apart`, `reserved`, `true-pause`, `true-cut`, `true-mixed`, `board-out`, `intake-out`, `serving-out`, `page-out`, `turns-short`, `late-members`, `unseen-issuers`, `unseen-intakes`, `unseen-hiccups`, `slices-kill`, `slow` | `control-end` |
| 14f9b9ba, with [the device's fix](../../meetings/bugs/claim-never-ends.md) | `last-outage-quiet`, `slow-close`, `random-close`, `flaky-close`, `weak-close`, `crowded-close`, `clocks-ghost`, `clocks-late`, `issuer-out`, `starved-last`, `one-node`, `faults`, `meeting`, `meeting-far`, `elections` | `control-late`, `control-meeting`, `control-constituencies` |
| f8dac0ba, with that fix | `backlog-down`, `tenfold`, `queued-stop`, `forger`, `forger-dead`, `liars-two`, `liar-cut-two`, `liar-overload`, `twins-two`, `twin-stale`, `halt-as-leader`, `halt-as-follower`, `dripping`, `false-witnesses`, `splits`, `saved-logs`, `saved-states`, `cheats`, `slices-cheats`, `pair-kill`, `constituencies`, `elections-far` | `control`, `control-two`, `control-elections` |

## Runs that failed

| scenario | broke | what its history shows | one more run |
| --- | --- | --- | --- |
| `backlog-cut-small` | D52 | It had its own cores. The slowest 10 s served 77% of the limit, against 80%. The cores' speed varied from 39 to 47, and was 44 when the limit was measured. The backlog drained in 117 s. | None, so this stands. |
| `crowded-restart` | D10, D11 | `control-end` had the same cores, and its own busy loop. The judge's meter missed 25 s around the deadline, and 30 members got no stamp. | held |
| `split-close` | D10 | The cores were full, the meter missed 30 s, and 128 members got no stamp. | held |
| `sites-lost`, `far` | D11 | Breaks of 12 to 16 s came while the cores were full or the disk slow. | held |
| `liar-dead` | D78 | The cores were full throughout. | held |
| `false-fronts` | D49 | The cores were full, and an issuer that was up gave no health within a second through the judge's proxy. | held |
| `one-far`, `turns-long` | set-up; the second also D11 and D74 | The set-up took 47 and 36 s, so the fault came late. | held |

Most second runs had a later product, and fewer neighbours. The failures of D10 show that starved devices can miss their stamps while no extension is given. I did not find out whether starved servers alone can do that. [A later search](../../closing/bugs/a-short-stall-at-the-cutoff.md) found one way, which is mended.

While I wrote the new scenarios, one `meeting` found the device's bug and also killed more groups than voting can spare. Another aborted, and one `constituencies` failed, by mistakes of the judge. I ended one `elections` early.
Both runs of `elections*` that held had full cores for about three quarters of the time.

## Changes to the judge

- `slices-*` could no longer reach slices, which now begin at 32,768 ballots, since their roll had 10,000 members. They have 70,000 at 1,500 a second, and four cores.
- `false-fronts` counted a lie to a Go voter as told to the page, and so could end that lie before any browser came. It now counts only a browser's.

## On a quiet machine

Seventeen scenarios then ran once each at 062a8a31, on cores of their own, with nothing else on the machine. None lost a receipt.

These held: `backlog-close`, `backlog-stop`, `backlog-series`, `backlog-cut-small`, `nuisance`, `crowd-out`, `starved-pause`, `starved-turns`, `split-close`, `reopen`, `clocks`, `torn`, `browsers` and `meeting`. So `backlog-cut-small` has broken once and held once.

| scenario | broke | what its history shows |
| --- | --- | --- |
| `backlog-drain` | D52 | The slowest 10 s served 64% of the limit, and the backlog still stood after 180 s. |
| `tenfold-issuers` | D52 | The slowest 10 s served 69% of the limit. |
| `crowded-restart` | set-up | The crowd had been served by the last of its four looks, so that restart met none. Every promise held. |

So the sag does not come from other work on this machine. What other tenants took was not measured.

`crowded-restart` now runs two busy loops beside its intake nodes, in place of one. It then held, with 2,893 members waiting at its last look, and `control-end` failed as it must.
With one loop the intake nodes had served 175 a second of the 240 who came. Twice the members left only 351 at the last look, and with both changes the judge ran out of files.

## Not run

These have no verdict here: `backlog-cut`, `backlog-long`, about half of `liars`, and most of `mix`.
