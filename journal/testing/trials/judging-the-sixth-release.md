# Judging the sixth release

A model that wrote none of the fixes made these runs. Three series came before, on [the first fixes](judging-the-first-fixes.md), [the later ones](judging-the-later-fixes.md) and [the one line](judging-the-one-line.md).
No scenario's limit, timing or load was changed, and none was repeated because it had failed. Each had as many cores as it asks for.

The set `all` ran once on e6526c56, on 21 cores, while CI had others. A script started its scenarios one by one, the widest first, and then `closing`, `liars` and those that this release had never met.
Of its 144 scenarios, 128 held, 4 controls failed as they must, and 2 failed: `backlog-drain`, `slow`. The other 10 have no verdict, and are named at the end.
Outside the controls, no receipt was lost, nobody voted twice, and no reader saw a fork.
Later commits, from 98c609c5 on, have not been judged. Times in the tables include the set-up and the checks.

## What broke

**`slow` broke B11.** The result came 154.7 s after the close, and the limit is 150 s. It was right, and all 43,666 receipts held.
Mixer 5, on a link of 2 Mbit/s, released its proof after 27 s, but that reached the record only after 51 s. The others had voted to move it to the end after 45 s. So it shuffled again, both boxes fell back to full decryptions, and it had verified the new chain only after 140 s.
The cores were full for 6% of the time, so this is the product's delay. `narrow` had as many attempts and moves, and held with 129.5 s for 39,087 ballots. The fifth release was not run for comparison. There is no fix.

**`backlog-drain` broke two checks of D52.** Its slowest 10 s served 74% of the limit, and 12,304 devices still waited after 180 s. All 116,251 got receipts, within 30 s of the last arrival.
The nodes' cores were full, and served about 510 a second while 431 came. To drain in time they needed the whole of their measured limit, so there is no margin.
The core speed was 50 when the limit was measured, and 33 to 57 afterwards. Other work may thus have cost some of it, but that was not shown. The generators kept up. There is no fix.

**`torn` broke D49 in the first of two runs before the set.** One recovery took about 53 s, where 40 s are allowed, on two cores that were full for 78% of the time.
In the second half of that wait, seven questions got no answer within a second, and one issuer once said that it was overloaded. This looks like [the known fault](../../closing/bugs/torn-on-two-cores.md).
The second run held, and its slowest recovery took 32 s. D10 held in both. It held in the set too.

`revenant` held before the set, but had no result in the 240 s for which a mixer ran twice. The runbook forbids that, and the scenario asks for a result only once the copy is stopped. It came 13 s later.

## Backlogs

The limit is the new devices a second that the run measured, and its load follows that. The slowest 10 s must serve 80% of it.

| scenario | limit, a second | slowest 10 s | drained after | verdict |
| --- | --- | --- | --- | --- |
| `backlog-cut` | 1,043 | 85% | 105 s | held |
| `backlog-cut-small` | 482 | 95% | 63 s | held |
| `backlog-down` | 431 | 106% | 57 s | held |
| `backlog-drain` | 574 | 74% | not in 180 s | broke D52 |
| `backlog-long` | 359 | 109% | 154 s | held |
| `backlog-series` | 414 | No backlog stood. | 33 s | held |
| `tenfold` | 236 | 99% |  | held |
| `tenfold-issuers` | 404 | 82% |  | held |

`tenfold-issuers` held narrowly, with no fix since [it broke](../../voting/trials/backlogs-on-reserved-cores.md), so that bug stays open.

## Changes to the judge

**The device is as strict as it was.** cdafdbe6 had let it go on loading the election after 5 s, once `torn` had broken D10. That made a fault test easier to pass. `load.go` is now exactly as at a36f742a, and all my runs with a verdict had that device.
Real devices are more patient, so a break of D10 by these alone need not mean that a member would lose their vote.

**`--without` is judged again.** No scenario had used it since 65088133 made `power` stricter. The new `power-plain` kills all five replicas under the plain quorum and brings back three. They must first wait, and then resume within 30 s of the flag. It was not seen to fail on a faulty build.

## Changes to existing tests

The removed and changed lines of the Go and TypeScript tests, their data and the judge were read from 258b00ea to 0fab8e69. This review did not run the Go and TypeScript tests.

| test | change | finding |
| --- | --- | --- |
| `TestAPortalThatHangsIsATroubleAndOneRefusalIsNone` | Its refused sign-in now has a void stamp. It no longer demands that the hanging portal is the first trouble named, but that no trouble mentions a token. | The match is slightly looser, since another kind of trouble could now come first. It still catches a refused token that counts as a trouble. The old case is now meant to be a trouble, which `TestAPortalThatReusesAYoungSessionIsATrouble` demands. |
| `TestASnapshotLosesNoEnvelopeThatNoReplicaHeardOf`, `TestASlowNoteHidesNoEnvelope` and `recordEnvelope` | They call `CheckDeposit` and `Deposit` by their new names. | They are as strict. |

Every other change to those tests only adds lines.

## Every run

### Before the set

These ran on the product of c6327013, on 11 cores.

| scenario | verdict | voters | receipts | cores full | seconds |
| --- | --- | --- | --- | --- | --- |
| `held-clocks` | held | 4,872 | 4,872 | 3% | 116 |
| `long-split` | stopped for lack of time | | | | 194 |
| `middle-both` | held | 2,672 | 2,672 | 21% | 50 |
| `middle-down` | held | 2,763 | 2,763 | 18% | 57 |
| `middle-one` | held | 2,689 | 2,689 | 37% | 48 |
| `mixers` | held | 29,170 | 29,170 | 83% | 122 |
| `no-mixers` | held | 4,456 | 4,456 | 21% | 80 |
| `old-keys` | held | 22,826 | 22,826 | 36% | 112 |
| `pair-kill` | held | 2,708 | 2,708 | 29% | 46 |
| `pair-old-disk` | held | 2,644 | 2,644 | 17% | 45 |
| `pair-pause` | held | 2,688 | 2,688 | 19% | 54 |
| `power-plain` | held | 13,413 | 13,413 | 12% | 115 |
| `queued-stop` | held | 2,469 | 2,469 | 3% | 126 |
| `revenant` | held | 102,908 | 102,908 | 90% | 448 |
| `torn` | **broke D49** | 9,441 | 9,441 | 78% | 277 |
| `torn`, again | held | 12,173 | 12,173 | 83% | 312 |
| `two-mixers` | held | 18,705 | 18,705 | 57% | 82 |
| `within-steps` | held | 101,501 | 101,501 | 90% | 261 |

I also stopped `nuisance` and `quiet` within 20 s on 258b00ea. Like `long-split`, they would not have ended in the time that I had.
An author of the fixes began `all` on c6327013 with the patient device, and stopped it. `backlog-cut` had held at a limit of 389, and `backlog-long` and `backlog-close` were under way.

### The set `all`, on e6526c56

| scenario | verdict | voters | receipts | cores full | seconds |
| --- | --- | --- | --- | --- | --- |
| `backlog-close` | held | 3,123 | 3,123 | 0% | 132 |
| `backlog-cut` | held | 128,002 | 128,002 | 0% | 319 |
| `backlog-cut-small` | held | 44,318 | 44,318 | 0% | 249 |
| `backlog-down` | held | 37,695 | 37,695 | 0% | 229 |
| `backlog-drain` | **broke D52** | 116,251 | 116,251 | 0% | 439 |
| `backlog-long` | held | 86,081 | 86,081 | 0% | 386 |
| `backlog-series` | held | 26,088 | 26,088 | 0% | 172 |
| `backlog-stop` | held | 3,137 | 3,137 | 1% | 132 |
| `blackout` | held | 49,999 | 49,999 | 40% | 221 |
| `board-out` | held | 17,792 | 17,792 | 9% | 144 |
| `browsers` | held | 5,397 | 5,397 | 12% | 167 |
| `ceiling` | held | 7,734 | 7,734 | 1% | 121 |
| `chaos` | held | 23,468 | 23,468 | 4% | 449 |
| `cheats` | held | 2,833 | 2,833 | 28% | 40 |
| `clocks` | held | 12,376 | 12,376 | 1% | 168 |
| `clocks-ghost` | held | 5,792 | 5,792 | 6% | 145 |
| `clocks-late` | held | 6,271 | 6,271 | 4% | 155 |
| `close` | held | 22,039 | 22,039 | 4% | 147 |
| `control` | fails, as it must: broke B5 B6 B9 D6 D8 D15 | 7,972 | 8,562 | 6% | 69 |
| `control-stale` | fails, as it must: broke B5 B9 B11 D6 D8 D10 D15 D21 D47 D49 | 1,331 | 1,331 | 0% | 309 |
| `control-two` | fails, as it must: broke B5 B9 B11 D6 D8 D15 D47 | 4,645 | 4,658 | 0% | 216 |
| `crowd-out` | held | 30,835 | 30,835 | 1% | 190 |
| `crowded-close` | held | 10,210 | 10,210 | 0% | 171 |
| `crowded-stop` | held | 4,467 | 4,467 | 6% | 45 |
| `custodians` | held | 2,838 | 2,838 | 33% | 48 |
| `custodians-paired` | held | 2,454 | 2,454 | 20% | 42 |
| `disk` | held | 18,353 | 18,353 | 8% | 164 |
| `dripping` | held | 2,743 | 2,743 | 16% | 36 |
| `false-fronts` | held | 16,561 | 16,561 | 3% | 217 |
| `false-proof` | held | 888 | 888 | 7% | 36 |
| `false-witnesses` | held | 5,772 | 5,772 | 10% | 95 |
| `far` | held | 139 | 139 | 1% | 137 |
| `faults` | held | 133,397 | 133,397 | 55% | 368 |
| `flaky-close` | held | 4,384 | 4,384 | 4% | 115 |
| `forger` | held | 2,193 | 2,193 | 5% | 52 |
| `forger-cut-off` | held | 4,780 | 4,780 | 2% | 82 |
| `forger-cut-two` | held | 2,191 | 2,191 | 5% | 50 |
| `forger-dead` | held | 2,298 | 2,298 | 10% | 53 |
| `forger-long` | held | 9,466 | 9,466 | 3% | 136 |
| `forger-overload` | held | 19,121 | 19,121 | 75% | 87 |
| `full` | held | 31,135 | 31,135 | 12% | 175 |
| `full-strict` | held | 31,644 | 31,644 | 16% | 174 |
| `halt-as-follower` | held | 13,492 | 13,492 | 15% | 182 |
| `halt-as-follower-dead` | held | 13,332 | 13,332 | 7% | 184 |
| `halt-as-leader` | held | 12,944 | 12,944 | 1% | 176 |
| `halt-as-leader-dead` | held | 10,302 | 10,302 | 6% | 148 |
| `held` | held | 4,811 | 4,811 | 4% | 147 |
| `held-control` | fails, as it must: broke D84 | 4,724 | 4,724 | 2% | 83 |
| `intake-out` | held | 25,973 | 25,973 | 4% | 187 |
| `issuer-out` | held | 20,821 | 20,821 | 4% | 163 |
| `issuers-apart` | held | 2 | 1 | 0% | 237 |
| `lame-restart` | held | 9,790 | 9,790 | 1% | 138 |
| `last-all` | held | 241 | 241 | 0% | 76 |
| `last-blip` | held | 241 | 241 | 0% | 76 |
| `last-host` | held | 241 | 241 | 0% | 75 |
| `last-issuers` | held | 241 | 241 | 0% | 76 |
| `last-outage` | held | 241 | 241 | 0% | 98 |
| `last-outage-quiet` | held | 6 | 6 | 2% | 100 |
| `late-members` | held | 48 | 48 | 0% | 97 |
| `liar` | held | 2,056 | 2,056 | 10% | 51 |
| `liar-cut-off` | held | 2,248 | 2,248 | 5% | 49 |
| `liar-cut-two` | held | 4,863 | 4,863 | 5% | 81 |
| `liar-dead` | held | 2,273 | 2,273 | 5% | 51 |
| `liar-overload` | held | 38,132 | 38,132 | 65% | 119 |
| `liar-stale` | held | 2,266 | 2,266 | 10% | 49 |
| `liars-two` | held | 8,553 | 8,553 | 1% | 123 |
| `long-split` | held | 5,728 | 5,728 | 3% | 216 |
| `loops` | held | 37,046 | 37,046 | 50% | 240 |
| `loops-strict` | held | 37,323 | 37,323 | 41% | 243 |
| `middle-both` | held | 2,607 | 2,607 | 22% | 46 |
| `middle-down` | held | 2,546 | 2,546 | 8% | 57 |
| `middle-one` | held | 2,697 | 2,697 | 0% | 48 |
| `middle-power` | held | 2,579 | 2,579 | 15% | 48 |
| `moves` | held | 6,817 | 6,817 | 4% | 108 |
| `narrow` | held | 39,087 | 39,087 | 20% | 223 |
| `no-mixers` | held | 4,444 | 4,444 | 6% | 77 |
| `no-mixers-strict` | held | 5,919 | 5,919 | 10% | 95 |
| `nuisance` | held | 34,127 | 34,127 | 6% | 203 |
| `one-far` | held | 64 | 64 | 0% | 96 |
| `one-node` | held | 1,783 | 1,783 | 0% | 216 |
| `one-way` | held | 47,969 | 47,969 | 8% | 287 |
| `page-out` | held | 2 | 1 | 0% | 237 |
| `pair-cut` | held | 2,616 | 2,616 | 3% | 68 |
| `pair-long` | held | 2,554 | 2,554 | 2% | 83 |
| `pair-one-way` | held | 2,435 | 2,435 | 4% | 57 |
| `pair-power` | held | 2,635 | 2,635 | 5% | 47 |
| `pair-rollback` | held | 2,641 | 2,641 | 5% | 46 |
| `pair-wipe` | held | 2,598 | 2,598 | 16% | 47 |
| `power` | held | 13,264 | 13,264 | 15% | 99 |
| `queued-stop` | held | 2,654 | 2,654 | 0% | 130 |
| `quiet` | held | 10 | 10 | 1% | 1,549 |
| `random-close` | held | 191 | 191 | 1% | 166 |
| `reopen` | held | 7,492 | 7,492 | 3% | 235 |
| `replaced` | held | 4,676 | 4,676 | 12% | 82 |
| `reserved` | held | 2 | 0 | 5% | 47 |
| `roll` | held | 4,122 | 4,122 | 6% | 72 |
| `rolling` | held | 11,101 | 11,101 | 13% | 127 |
| `saved-logs` | held | 99,999 | 99,999 | 82% | 262 |
| `saved-states` | held | 70,906 | 70,906 | 39% | 254 |
| `serving-out` | held | 2 | 1 | 0% | 237 |
| `sites-lost` | held | 134 | 134 | 4% | 106 |
| `slow` | **broke B11** | 43,666 | 43,666 | 6% | 412 |
| `slow-close` | held | 66 | 66 | 0% | 97 |
| `slow-disks` | held | 9,381 | 9,381 | 1% | 134 |
| `split-close` | held | 16,889 | 16,889 | 4% | 193 |
| `splits` | held | 49,579 | 49,579 | 5% | 312 |
| `stale` | held | 33,782 | 33,782 | 11% | 223 |
| `starved-last` | held | 241 | 241 | 5% | 77 |
| `starved-pause` | held | 1 | 1 | 7% | 137 |
| `starved-turns` | held | 41 | 41 | 55% | 95 |
| `tenfold` | held | 74,431 | 74,431 | 0% | 415 |
| `tenfold-issuers` | held | 126,566 | 126,566 | 0% | 509 |
| `third-issuer` | held | 1,899 | 1,899 | 12% | 63 |
| `three-lost` | held | 10,716 | 10,716 | 2% | 157 |
| `three-lost-late` | held | 12,980 | 12,980 | 2% | 186 |
| `three-lost-one` | held | 10,896 | 10,896 | 7% | 159 |
| `three-stale` | held | 20,315 | 20,315 | 7% | 139 |
| `torn` | held | 10,842 | 10,842 | 78% | 299 |
| `true-cut` | held | 1 | 1 | 0% | 135 |
| `true-mixed` | held | 1 | 1 | 1% | 149 |
| `true-pause` | held | 1 | 1 | 1% | 133 |
| `turns-long` | held | 41 | 41 | 5% | 89 |
| `turns-short` | held | 41 | 41 | 2% | 90 |
| `twin-split-2` | held | 5,568 | 5,568 | 5% | 88 |
| `twin-split-4` | held | 4,907 | 4,907 | 2% | 81 |
| `twin-split-5` | held | 2,852 | 2,852 | 0% | 58 |
| `twin-stale` | held | 6,647 | 6,647 | 8% | 104 |
| `twins` | held | 16,538 | 16,538 | 36% | 95 |
| `twins-two` | held | 6,246 | 6,246 | 4% | 99 |
| `unseen-hiccups` | held | 2 | 2 | 8% | 195 |
| `unseen-intakes` | held | 2 | 2 | 8% | 175 |
| `unseen-issuers` | held | 2 | 2 | 4% | 184 |
| `weak-close` | held | 7,947 | 7,947 | 3% | 120 |
| `withdrawal` | held | 3,759 | 3,759 | 0% | 69 |

### Without a verdict on e6526c56

There was no time for these.

- Judged before the set, as above: `held-clocks`, `mixers`, `old-keys`, `pair-kill`, `pair-old-disk`, `pair-pause`, `power-plain`, `revenant`, `two-mixers`, `within-steps`.
