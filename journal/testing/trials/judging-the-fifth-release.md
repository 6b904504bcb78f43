# Judging the fifth release

The board's protocol, the voter's path and parts of the mix were replaced together. I wrote none of that code. I ran 43 of the 71 scenarios of the judge's set `standard`, those most at risk first, and read the changes to the judge, the promises and the tests.
Outside `control`, no run lost a receipt, forked the log or gave a wrong result. **`backlog-long` still breaks D52.**

## The runs

Each had cores of its own, on a machine whose other cores were mostly full. Fixes came between the runs, so most did not run on the last code.

| code | scenario | verdict |
| --- | --- | --- |
| 1b82aa20 | `turns-short` | **Aborted.** Its 40 s were over before the poll opened. |
| | `turns-long`, `last-outage`, `last-outage-quiet` | They said "held", but their faults came 3 to 15 s late, so **they are no passes.** |
| 3dc2007e | `turns-short` | I stopped it after timing its set-up. |
| e0b0e3e5 | `backlog-long` | **Broke D52.** It served about 60% of a limit of 163 a second, and 37% in the slowest 10 s. Two minutes after the last arrival, 10,337 devices still waited. The judge then ended them, which broke D10 too. |
| 85b856e0 | `cheats`, `pair-kill` | **Broke D10** before any fault. The officer's stop refused 455 and 7 members whom overload had held up, for up to 21 s. |
| | `control` | It failed, as it must. |
| | `board-out`, `browsers`, `clocks-late`, `custodians-paired`, `false-fronts`, `last-all`, `last-blip`, `last-host`, `last-issuers`, `last-outage`, `pair-wipe`, `stale`, `true-cut`, `turns-long`, `turns-short`, `weak-close` | held |
| 3dc2007e | `cheats` | held, minutes later and on as many cores |
| b8e0be5c | `blackout`, `cheats`, `clocks-ghost`, `custodians`, `dripping`, `false-witnesses`, `faults`, `halt-as-follower`, `liars-two`, `middle-both`, `middle-power`, `mixers`, `pair-kill`, `pair-old-disk`, `pair-power`, `replaced`, `roll`, `rolling`, `splits`, `three-lost-late`, `two-mixers`, `withdrawal` | held |
| 0a71bdc9 | `backlog-long` | **Broke D52.** It served 95% of a limit of 251, but 72% in the slowest 10 s, where the judge wants 80%. All 17,692 who waited were served within 79 s of the last arrival. |
| | `last-outage`, `last-outage-quiet`, `liar-dead`, `three-stale`, `twins-two` | held |

`true-cut` is not in the set. **These did not run:** `forger`, `forger-cut-two`, `forger-dead`, `halt-as-leader`, `halt-as-leader-dead`, `liar`, `liar-cut-off`, `liar-cut-two`, `liar-overload`, `liar-stale`, `middle-down`, `middle-one`, `moves`, `narrow`, `no-mixers`, `no-mixers-strict`, `pair-cut`, `pair-long`, `pair-one-way`, `pair-pause`, `pair-rollback`, `saved-logs`, `slow-disks`, `three-lost`, `three-lost-one`, `twin-split-4`, `twin-stale`, `within-steps`.
Nor did the floods `nuisance` and `crowd-out`, which are outside the set, although the gate that they test was rewritten.

A second outsider then ran eight at 1a5831a6, and all held: `browsers`, `three-lost`, `liar-stale`, `forger-dead`, `halt-as-leader`, `pair-rollback`, `middle-down` and `within-steps`. The last ended just as its run was interrupted.

## What the product did wrong

[What a waiting device costs](../../voting/what-a-waiting-device-costs.md) has the cause of the first backlog's sag. I did not find the cause of the dip that is left. The machine was quieter in the second run, so the two limits cannot be compared.

Twenty nodes on few cores serve fewer voters than they did. With 200 coming each second, `cheats` finished only 30 to 50 a second in its first 9 s. The set-up on one core took 40 s, against 26.5 s at 3dc2007e.
Both scenarios held after 561c9fac and b8e0be5c, which cut work that does not depend on the voters. But `pair-wipe` held before them at the same load, so single passes do not show that the fault is gone.
`faults` held while overloaded: with no fault, its median wait was 6.8 s.

## What the judge did wrong

| fault | now |
| --- | --- |
| `stale` asked for the leader twice, and leaders now rotate. It could copy two replicas and roll back two others, which it thereby wiped. | It copies all five. |
| A fault that was aimed at the deadline could come late, and the run still held. | That is a missed set-up. The polls of 28 and 40 s have twice the cores, with the same limits, times and load. |
| In both runs of `cheats` on version 5, nobody named the mixer with the false proof. In the one whose logs I have, that attempt was given up before its proof left. | Not mended. A throwaway scenario with that cheat alone held, and the checker named the mixer. |
| `false-fronts` lies only about claims and ballots, and not in answer to `start` or `ready`. | Not mended. |

Each check that named a deposal, a barring or `--resolve-split` has a replacement that is as strict for voters. `stale` gained one excuse after it had failed: replicas may say that the log was once longer. That is true in that case, and the checks on receipts are unchanged.
Of the listed promises, only B9, D24, D33, D45 and D48 read differently. The first is stronger, and the others were allowed to change.

## What the old tests proved, and the new do not

- The review no longer asks for news. A member learns of a withdrawal at Cast, or on returning to the tab.
- The page takes one group's word on the poll when it loads, and asks for no second opinion. The log refuses a claim that is behind.
- After the close, a member cannot look up their ballot while every intake node is down. The replicas used to answer.
- The brake is gone, and polls of earlier versions have no waiting room, so an upgraded poll has neither. I did not try one under a crowd.
- A replica that is given an entry may now check it twice.
- The judge's `last-outage*` now kill the issuers with the replicas, so no scenario loses only the replicas, or only the page's hosts, while new devices come at the deadline.

I tried the last on real processes at 85b856e0, in four throwaway scenarios. In a quiet poll, five members came 3 s before the deadline, during an outage of 70 s. It took every issuer, every replica, every intake node, or one replica with three mixers. All five got receipts each time.
A fifth began a poll with 3dc2007e's programs, let two replicas lag, killed every node under load, and started the new programs. All 9,864 receipts held, through later kills and wipes. On its three full cores the nodes took 34 s to be healthy, of the 40 s allowed.

No scenario closes by the clock while a backlog stands. That is worth adding, since a queued device now rests for up to a minute.
