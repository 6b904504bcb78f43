# The judge's runs

The judge and its list of promises were written before any fix, by a model that wrote none of the fixes. This file has every run of it by that check, with the failed and aborted ones. Runs 1 to 26 are of the fourth release, and [the later ones](#the-fifth-release) of the fifth.
Each was on one virtual machine with 32 cores, which other builds and tests shared unless a run says otherwise.

## What changed in the judge

- Faults that waited for the step "salt chosen" now hit "output released", which came just before it. The scenarios that hit each step hit "attempt begun" in its place. A fault that does not fire now fails its run.
- `middle-down` asked that a mixer is not erased before the replicas hold its list. It now reads the replicas' disks, and demands that three hold every list when the first replica has counted, and again when the mixer has been erased. The other `middle-*` scenarios make the first of those checks too.
- In `moves`, an intake node takes its address to the new machine, since the manifest now fixes that address.
- A visitor makes the page's present requests, which include questions to the issuers and `/can-vote`, and retries on the page's schedule.
- The backlog scenarios also demand 80% of the usual rate in each 10 s while a backlog stands.
- A member who is refused after the officer's stop is excused only if no outage held them up.

- `browsers` has members vote and reload in Chromium. `forger-long` asserts the 80 s for which a liar may keep a replica out. `backlog-series` has the outages that the third release's last check moved to the end of its poll, in mid-poll again, at three quarters of the limit.
- A scenario fails if the poll does not reach the phase at which its fault is aimed. It waits 150 s for that, where it used to go on silently after 60 s.

One load became lighter. Visitors and the Go client now back off to a minute, as the new page does. So the third release's page, which retries every 4 s and which a poll that began under that release keeps, is no longer tried under a backlog.

Two demands were replaced, and no other limit was changed. The first was put back after run 8.

- In runs 3 to 8, `backlog-long` did not have to drain while voters come at the whole rate, which would take a third more than the limit. That was the only demand that trial 2 below missed, but later runs missed the 80% as well. It still had to serve 80% of the limit in every 10 s, and everyone in the end. A review saw that nothing then checked a drain after 60 s, so `backlog-drain` demands one at three quarters of the limit.
  The demand may go only when it is the only one that fails. No run of committed code has met that condition, so `backlog-long` must drain again.
- No replica could say that its log "was once longer" unless receipts were lost. Replicas now say so and wait while the only holder is down, which is right. The words are allowed from the start of such a case to its recovery, in `faults`, `stale` and `chaos`. The author of the board's fixes checked that change.

Two faults of the judge's own were mended after run 7.

- In `pair-old-disk`, the mixer now runs inside `hustings-lab`, and its proofs wait until the judge has cut it off. Before, a pause had to reach it within 0.3 s.
- `backlog-cut` starved its generators in run 14, so it has 16 cores in place of 11. The nodes keep their 6. The judge keeps 48 devices under way for each core while it measures the limit, so that is now 768 in place of 528.

The flags `-keep` and `-list` are off by default. The first leaves up to 2 GB for each run, and the second runs nothing.

## Trial runs while the judge was being changed

| scenario | verdict | cause |
| --- | --- | --- |
| `control` | did not build | The build with a settable clock used an overlay, which Go refuses in a downloaded toolchain. It now changes a copy of the toolchain. |
| `clocks-ghost` | held | |
| `pair-kill`, `middle-down`, `pair-old-disk` | broke D10, with 19, 548 and 125 members unserved | Starved by my own compiler and tests on the same three cores. The cores were 95 to 100% busy for the whole poll, the judge's own timer of 2 s fired up to 14 s late, and waits grew steadily to 30 to 50 s with no fault. The members missed the grace period of 10 s. Every fault fired, and the mix held with 14 of 14 links. |
| `withdrawal` | held | |

## Runs on the fixed code

Runs 1 to 5 had 11 cores to themselves. Other work had the machine's other cores, and shared its disk and memory.

### Run 1: the first part of `standard`, on eb8e827

`control` failed, as it must. These held: `clocks-ghost`, `clocks-late`, `false-fronts`, `false-witnesses`, `replaced`, `saved-logs` and `splits`.

| scenario | verdict | cause |
| --- | --- | --- |
| `backlog-long` | broke D52, D10 and its set-up | [The collapse](../../voting/bugs/collapse-after-an-outage.md) was not cured. The limit was 318 a second, and the slowest 10 s served 9. The nodes' cores were full 10 s into the outage, with 4,000 devices waiting and the generators 70% busy. Half of that was the replicas' handshakes and closing of connections, and the board lost its leader nine times in a minute. From 20 s after the repair the generators were full too. |
| `three-lost` | broke D10 | The board stopped and went on as it should. But 2 of 4,993 members who came in time were refused as late. They had waited through two outages, and the replicas had forgotten the first when they restarted. That was fixed. |
| `faults` | broke D26 | The judge's rule on "was once longer" was wrong, as above. All 135,250 voters got receipts. |
| `pair-one-way` | missed its set-up | A mixer that was cut off one way went through four steps during one blow. The next trap is now set before the blow. |
| `splits` | held, but missed one aim | Its last split was meant for the mix, and came before the close, which now waits longer. |
| `blackout`, `middle-both`, `narrow` | aborted | I stopped the set after under 30 s of these, to go on with newer code. |

### Trials of uncommitted cures for the collapse

| trial | outcome of `backlog-long` |
| --- | --- |
| 1 | About half of a limit of 302 a second, with the generators nearly full. I stopped it 90 s after the repair. |
| 2 | The slowest 10 s served 93% of a limit of 288. It had not drained after 180 s, and I stopped it there. |

### Run 2: the rest of `standard`, on 26c9494

These 46 held, with every link checked alone: `blackout`, `board-out`, `cheats`, `custodians`, `custodians-paired`, `dripping`, `forger`, `forger-cut-two`, `forger-dead`, `halt-as-follower`, `halt-as-leader`, the six `last-*`,
`liar`, `liar-cut-off`, `liar-cut-two`, `liar-dead`, `liar-overload`, `middle-down`, `middle-one`, `middle-power`, `mixers`, `moves`, `narrow`, the nine `pair-*`, `roll`, `rolling`, `stale`, `three-lost-late`, `three-stale`, `two-mixers`, `weak-close`, `withdrawal` and `within-steps`.

| scenario | verdict | cause |
| --- | --- | --- |
| `twin-split-4` | broke D47 | [A liar and a partition split the log](../../board/bugs/liar-and-partition-split-the-log.md), and only `--resolve-split` ended that. No receipt was lost. The fix had not yet landed. |
| `browsers` | broke D8 | The judge took the page's recovery file for the receipt. All 19 members reached the receipt's screen. |
| `middle-both` | aborted | A SIGHUP ended a mixer while the judge had it paused, so there was no result, and I stopped the run. Neither the judge nor the product sends that signal, and its origin is not known. The shell that had started the set ended at about that moment. Later sets had a session of their own. |

### Run 3: `backlog-long`, on 18d6288

It broke D52. Nothing collapsed, and all 60,742 members got receipts. But from 10 to 20 s after the repair it served 67% of a limit of 230 a second, while the replicas' new brake was still easing off.
I stopped `backlog-series` in its first second, to try a change to the board first.

### Run 4: the board's scenarios again, on 6f99ec2

This followed the fix for a liar beside a partition. All 17 held: `browsers`, `false-witnesses`, `flaky-close`, `forger-long`, `liar-cut-off`, `liar-cut-two`, `long-split`, `middle-both`, `power`, `stale`, `three-lost`, `three-stale`, the three `twin-split-*` and the two `unseen-*`.

### Run 5: `backlog-long`, on eaf6228

It broke D52: the slowest 10 s served 47% of a limit of 162 a second. Everyone was served in the end, and there was a result. I then stopped it, to free the cores, before its history was judged.
The machine had a load of over 200 from other tests, and the generators' work cost 1.7 times as much processor time for each voter as in run 1. The rate rose to 350 a second towards the end.
So the cores' speed varied, but that does not explain why the nodes were up to a tenth idle during the dip. The judge now prints the cores' speed.

### Run 6: on 54914f1, with the machine's other cores busy

`backlog-long` broke D52 again: the slowest 10 s served 51% of a limit of 203 a second. All 54,091 members got receipts. The cores were no slower in the dip than when the limit was measured, so this one was not the machine.
As in run 5, the rate peaked 10 to 15 s after the repair, fell to about half of the limit for 30 s, and then settled near 90%. Both runs had the brake's quick return (6e554ed), and run 3 did not. That it overshoots is a guess.
That change was then taken out again.

`backlog-series`, `intake-out`, `issuer-out`, `split-close` and `twins` held. I stopped `close` in its set-up, to free the cores.

### Run 7: after the last fix, on 84f57cd

It had 30 cores for 12 minutes, in which 26 of the 61 scenarios of `standard` ended. `all` was not run. Nothing else of weight ran, but the scenarios themselves filled the machine.
No run lost a receipt, forked or miscounted, except `control`, which failed as it must.

These held, each with 14 of 14 links: `blackout`, `board-out`, `false-witnesses`, `faults`, `halt-as-follower`, `halt-as-leader`, `last-all`, `last-outage`, `liar`, `liar-cut-off`, `liar-dead`, `middle-both`, `middle-down`, `middle-power`,
`pair-kill`, `pair-power`, `pair-wipe`, `splits`, `stale`, `three-lost`, `three-lost-late`, `twin-split-4` (twice) and `weak-close`. So did `close`, which is not in that set.

| scenario | verdict | cause |
| --- | --- | --- |
| `backlog-long` | broke D52 | The slowest 10 s served 70% of a limit of 120 a second. Nothing collapsed, and all 32,817 members got receipts. The 5 s samples swung between 80 and 176. Other scenarios had the other 19 cores, so it has still had no run on a quiet machine. Why the limit was so low is not shown: it was 318 in run 1, and the generators' cost for each voter was then about half. |
| `pair-old-disk` | missed its set-up | The judge's pause reached the mixer 0.3 s after its output, when it had already released both proofs. So the second trap never sprang. Every other check held. The scenario held in run 2. |
| `three-stale`, `liar-cut-two`, `last-outage-quiet`, `withdrawal`, and second runs of `liar-cut-off` and `liar-dead` | aborted | The time ran out. The first two had recovered from all their faults, and were waiting for the close. |

These did not fit, and last held on the commit of the run given.

| run | scenarios of `standard` |
| --- | --- |
| 1 | `clocks-ghost`, `clocks-late`, `false-fronts`, `replaced`, `saved-logs` |
| 2 | `cheats`, both `custodians*`, `dripping`, `forger`, `forger-cut-two`, `forger-dead`, `last-blip`, `last-host`, `last-issuers`, `last-outage-quiet`, `liar-overload`, `middle-one`, `mixers`, `moves`, `narrow`, `pair-cut`, `pair-long`, `pair-one-way`, `pair-pause`, `pair-rollback`, `roll`, `rolling`, `two-mixers`, `withdrawal`, `within-steps` |
| 4 | `browsers`, `liar-cut-two`, `three-stale` |

## Runs after the first landing was refused

These had 11 cores. Other builds and tests kept the machine's other 21 busy, with a load of up to 190, and shared its disk.
No run lost a receipt, forked or miscounted, and the checker passed every link of every run alone.

### Run 8: `backlog-long`, on 04ec118

It broke D52. The limit was 112 a second, at a core speed of 38, and the slowest 10 s served 73% of it. All 30,236 members got receipts.
It did not drain, which was not demanded then: 6,919 devices waited at the repair, and 8,203 after 180 s.

| seconds after the repair | share of the limit in each 10 s, in % |
| --- | --- |
| 0 to 60 | 93, 121, 94, 107, 128, 97 |
| 60 to 120 | 88, 85, 101, 100, 83, 83 |
| 120 to 180 | 83, 80, 83, 83, 73, 107 |

The nodes' cores were 97 to 99% busy from 15 s into the outage, when they served nobody. The generators were under half busy, and no other process had those cores. The core speed after the repair was 26 to 44.
So the waiting devices' retries took the nodes' time, and slower cores may have added to that. `hustings status` also said that no member could vote while about 100 a second finished, which c55c7f1 addressed.

### Run 9: most of the scenarios that had never run, on 04ec118

These held at their first run: `chaos`, `clocks`, `disk`, `forger-cut-off`, `forger-overload`, `full`, `lame-restart`, `loops`, `old-keys`, `one-way`, `quiet`, `revenant` and `slow`.
So did `last-all`, `last-blip`, `last-host`, `last-outage`, `last-outage-quiet` and both `unseen-*`.

`last-issuers` broke D11, with the close 90 s after the deadline. I had starved it, by building the next commit on its two cores from 14 s before its deadline until 77 s after.
The cores were 99 to 100% busy from 9 s before the deadline to 43 s after, the judge's own samples came up to 16 s apart in place of 2 s, and syncs took up to 3 s. All 241 members got receipts.

### Run 10: on two spare cores, on 9c1a684

`last-issuers` held, with nothing else on its cores.

`clocks-late` broke D10: 7 of 2,621 members who began in time were refused as late. I had given it two cores, and it wants three. They were 96 to 100% busy for the whole poll, and new devices waited up to 57 s.
I then stopped `clocks-ghost`, which had the same two cores, after 19 s. Both held on three cores in run 13.

### Run 11: `backlog-drain`, on 78e553e

It held. The limit was 138 a second, the slowest 10 s served 96% of it, and 6,326 waiting devices drained in 101 s. The author of the brake had said that they would sample the nodes' cores with `perf`, at 99 Hz for 20 s of this run.

### Run 12: on b1f1f1d

`nuisance` and `crowd-out` held at their first run. So did `cheats`, both `custodians*`, `dripping`, `replaced`, `withdrawal` and the mended `pair-old-disk`, whose mixer released both proofs before its disk was restored and again afterwards.

### Run 13: after a change to the rules of replication, on c4a9132

These held: `clocks-ghost`, `clocks-late`, `false-fronts`, `false-witnesses`, `forger`, `forger-cut-off`, `forger-cut-two`, `forger-dead`, both `halt-*`, `liar-cut-off`, `liar-cut-two`, `liar-dead`, `liar-overload`,
`middle-one`, `pair-cut`, `pair-long`, `pair-one-way`, `pair-pause`, `power`, `stale`, `three-stale` and the three `twin-split-*`.

`pair-rollback` broke D10, before its first fault. 345 members who began up to 23 s before the officer's stop were refused a credential as late.
Its cores were 95 to 100% busy for the whole poll, syncs of the shared disk took 1.0, 3.1 and 5.0 s, and the median wait was 13 to 17 s. For 2.15 s nobody finished, which ended 6 s before the stop.
The judge takes 2 s for an outage, and then excuses nobody. The board did not wait a grace period after it. That fits its rule, by which an entry must have waited 2 s and that must last for another second.
So the machine caused the stall, but a stall of 2 to 3 s is an outage to the judge and none to the board. I changed neither, and did not repeat the run.

### Run 14: the other backlogs, on 41f1578

`roll` and `two-mixers` held. In each backlog, every member got a receipt in the end.

| scenario | verdict | limit | slowest 10 s | drained | cause |
| --- | --- | --- | --- | --- | --- |
| `backlog-cut-small` | held | 182 | 81% | in 70 s | |
| `backlog-down` | broke D52 | 206 | 72% | in 141 s | For 20 s, from 45 s after the repair, it served only as many as came, while 3,050 waited. The nodes were 99% busy and newcomers waited a median of 5 s, so it was full. The generators were under 40% busy. |
| `backlog-cut` | broke D52 and its set-up | 413 | 56% | no | The generators were 98 to 100% busy and up to 17 s late, and lacked a file or port 1,085 times. But the nodes were 92 to 97% busy too, so this does not clear them. |

### Run 15: on 41f1578

`browsers` and `within-steps` held.

### Run 16: `backlog-cut` with its 16 cores, on c2d5dcc

It broke D52, and this time the generators kept up: they were 57 to 87% busy after the repair, and at most 0.2 s late. The limit was 603 a second, and 13,779 waiting devices drained in 63 s. All 55,524 members got receipts.
But the slowest 10 s served 57% of the limit. The 5 s samples after the repair were 379, 789, 628, 367 and 497 a second, and then 553 to 838.
The board kept its leader, and the cores were no slower. The nodes were 92% busy as the dip began, and 97 to 99% after it. That fits a brake that overshoots after the first rush, but I have not shown that.
Three nodes of another test were on two of the nodes' cores 20 s into the run, and were gone by its end. The author of the brake had said that they would sample this run with `perf` too.

## Runs after the last fixes

A model that wrote neither the fixes nor the judge made these runs. They had 31 cores, and a few tests and compilers ran on the other one.

### Run 17: the whole of `standard`, on 1a61668

It took 992 s. Of its 60 scenarios, 57 held, `control` failed as it must, and two broke a promise. None was aborted, missed its set-up or was repeated.
Outside `control`, each of the 887,286 claims in the logs had a ballot with a receipt. No run forked or miscounted, and the checker passed every link alone.

`backlog-long` broke D52, but only its demand for a drain. The limit was 176 a second, the slowest 10 s served 92% of it, and all 46,980 members got receipts.
After the repair it served 204 a second on average while 176 came, so the 10,785 waiting devices fell to 5,720 in 180 s. A drain would have taken 233 a second. The longest wait was 282 s.
The nodes' cores were 95 to 98% busy and the generators about half busy, so the machine is not to blame. This is the first run of committed code in which the drain is the only demand that fails. I left the demand in.

`weak-close` broke D10. One of 4,932 members who began in time was refused as late. The machine is not to blame: the cores were full for 2% of the run, and the disk was never slow.
The member was one of the judge's new devices, and began 0.015 s before the deadline, with two replicas, two issuers and two intake nodes paused.

| seconds after the deadline | what happened |
| --- | --- |
| 15.5 | The judge saw the last call. The device sent its first claim, to a paused issuer. |
| 16.5 to 16.7 | It asked the three running issuers, and each said that it was too late. |

Such a device draws a replica at random for each try, even one that it has tried, and a try that fails takes 5.1 s. So its 15.5 s fit three tries at the two paused replicas. That is an inference, since the history does not name the hosts.
The board waits 15 s, which is meant for two silent hosts and two silent issuers. A member who follows the three links of a letter would have met at most two silent hosts here.
So the board kept [its rule](../../../docs/officer.md#when-the-poll-closes), and this device is slower than the member whom the rule assumes. But D10 has no such condition: without an outage, a member who takes over 15 s to reach an issuer can be refused.
I changed neither the board nor the judge, so the scenario can fail again by the same chance.

`pair-rollback` held, with its cores full for 26% of the run. That does not clear what run 13 found about a stall of 2 to 3 s.

### Run 18: other scenarios of the board, on 1a61668

These held: `forger-cut-off`, `forger-long`, `forger-overload`, `power`, `twin-split-2` and `twin-split-5`.

`chaos` was aborted. I stopped it after 415 s, since the machine was needed. Its faults were over and its 27 checks so far had passed, but it had no result yet, and its record was not judged.

### A check of the last three changes to the judge

I read the three changes that were made after run 8. None makes the judge less strict.

| change | finding |
| --- | --- |
| `pair-old-disk` holds the mixer's proofs | Its load, faults and checks are the same, and both traps must still spring. The proof is now sure to come after the cut. The mixer is the real one inside the wrapper of `hustings-lab`, and is never told to lie. It held in run 17. |
| `backlog-long` must drain | It only removes an exemption, so it is stricter. |
| `backlog-cut` has 16 cores | The nodes keep 6, and the 80% and the times are the same. The measured limit rose from 413 to 603 a second, and both the load and the rate demanded follow it. So figures from before and after the change cannot be compared. |

## The last check

A model that wrote none of the product's fixes made this change and these runs.

### `backlog-long` no longer has to drain

It sends the whole of the measured limit through an outage of 60 s, so a drain in 180 s takes a third more than that limit. The issue that reported the collapse calls this demand a wrong test once the collapse is cured and nothing else fails, and has the check of 80% replace it.
Run 17 met that condition: the slowest 10 s served 92%, everyone got a receipt, and only the drain failed. Runs 3 and 5 to 8 did not meet it.
The load, the times, the 80% and the 120 s in which everyone must be served are the same. A run in which no backlog stood long enough for the check of 80% must still drain, and so must every scenario at three quarters of the limit.
The author of the brake read this change, and accepted it.

### Runs by the author of the longer last call, on 4be178c

These had three cores. `cheats`, `dripping`, `flaky-close`, `last-all`, `last-issuers`, `last-outage-quiet`, `pair-rollback`, `split-close` and `weak-close` held.
`custodians` broke D10: 53 members who had a credential were refused at the close. That author reports having compiled and tested on its cores, which were full for the whole run, so members waited 15 to 35 s against a grace period of 10 s. It held in a second run with nothing else on them.
The trials of [the brake](../../voting/bugs/a-brake-held-at-its-floor.md) and of [a narrow link](../../mix/bugs/narrow-link-overhead.md) are in their own entries.

### Run 19: the whole of `standard`, on b08b07f

It took 2,045 s on 16 cores. Other tests had the machine's other 16, and shared its disk. Of its 60 scenarios, 58 held, `control` failed as it must, and one broke a promise. None was aborted, missed its set-up or was repeated.
Outside `control`, each of the 878,141 claims in the logs had a ballot with a receipt. No run forked or miscounted, and the checker passed every link alone.

`backlog-long` broke D52. The limit was 199 a second, and the slowest 10 s served 79% of it. All 53,093 members got receipts, the last of them 65 s after the last arrival, and the longest wait was 299 s.
There was no dip after the repair. It served about 210 a second for the first 80 s and about 180 for the last 60 s, so the backlog went from 12,288 devices to 12,875, where in run 17 it had halved.
The nodes' cores were 98 to 99% busy, and the generators' about half. The core speed was 46 when the limit was measured, and mostly 27 to 35 in the last minute. That may account for the miss, but I cannot show it.

`weak-close` held, now that the last call waits 30 s. I left its device as it was. It can draw a silent host again and again, which no real client does, so the scenario can still fail by a rare chance.

### Run 20: more of `closing`, on 662dbae

All six held: `clocks`, `close`, `intake-out`, `issuer-out` and both `unseen-*`. There was no time for the rest of `liars`.

## The check of the final code

A model that wrote none of the product's fixes made these runs. The judge was the same as in run 19.

### Run 21: two backlogs, on 39b5b7d

They had 11 cores, while other tests ran on the rest of the machine. These were their first judged runs since [the last fix to the brake](../../voting/bugs/a-brake-held-at-its-floor.md). Every member got a receipt in the end.

| scenario | verdict | limit | slowest 10 s | drained |
| --- | --- | --- | --- | --- |
| `backlog-down` | broke D52 | 233 | 151, or 65% | no: 3,643 of 6,953 devices were left after 180 s |
| `backlog-cut-small` | held | 148 | 196, or 132% | in 30 s |

`backlog-down` served over 250 a second from 10 s to 25 s after the repair. But from 50 s to 140 s it served 178 a second while 175 came, and about 4,900 devices waited. Everyone was served 15 s after the last arrival.
The nodes' cores were 99% busy, and the generators' about half. The core speed averaged 34 in that stretch, as it did when the limit was measured, so the machine does not explain it. The transcript shows no cause.

`backlog-cut-small` measured a low limit, where earlier runs had 182 to 261. Its load and the rate demanded follow the limit, so this was an easy run of it.

### Run 22: the whole of `standard`, on ff58184

It took 1,043 s on all 32 cores. A linter ran beside it for its first 20 s. Of its 60 scenarios, 58 held, `control` failed as it must, and one broke a promise. None was aborted, missed its set-up or was repeated.
Outside `control`, each of the 889,133 claims in the logs had a ballot with a receipt. No run forked or miscounted, and the checker passed every link alone.

`backlog-long` broke D52. The limit was 239 a second, and the slowest 10 s served 156, or 65%. All 63,814 members got receipts, the last of them 89 s after the last arrival.
It served 228 a second from 10 s to 90 s after the repair, and 179 for the next 90 s, so the backlog grew from 15,135 devices to 22,390. Soon after the arrivals stopped, it served over 300 a second.
The nodes' cores were 95 to 99% busy, and the generators' about 60%. The core speed was 33 when the limit was measured and averaged 36 in the slow stretch, so the machine does not explain it.
That fits nodes which spend their time on newcomers whom they cannot yet serve, but I have not shown that.

### A check of the changes to tests and promises, from 702d791 to ff58184

I read these changes, and ran none of the tests. The other changes only add tests or assertions, or keep a test's fault working.

| change | finding |
| --- | --- |
| `TestAMixerThatCannotWriteCountsAsDownWhileReceiptsNeedIt` and `TestDeadMailboxesCostAMemberOneCheckAtMost` are expected to fail | Both are less strict, because their fixes were undone. Their assertions stand, and the README lists both bugs. |
| [A WebKit window that gets no page is replaced](../bugs/webkit-window-with-no-page.md) | It is slightly less strict, and I accept it. A page that hangs WebKit in one load for 30 s now gives a warning. A second hang, an error, or a hang in a later step still fails, and no assertion changed. |
| [A replica that is restarting counts as lagging](../bugs/restart-counted-as-progress.md) | It makes the simulation's demand for progress stricter. Three scenarios were eased to fit it: two give one replica 20 s more, and one brings the issuers back after the first retreat. I accept them, since they had passed only through the gap, and voting must resume in the same time. |
| [A replica in doubt counts as stale](../../board/bugs/retreat-from-entries-that-stand.md) | This narrows the promise that the board is sound. Such a replica answers and shows as healthy, where D49 has it catch up first. The README lists the bug. |

## The check of the last changes

Models that wrote none of the product's fixes made these runs. Runs 23 and 24 were written down later: their transcripts were lost when the machine was replaced, so only the figures below remain, as they were noted at the time.
The author of the brake made [three single backlog runs](../../voting/bugs/slow-service-under-a-standing-crowd.md) before them, which have no number here.

### Run 23: the whole of `standard`, on 0ee8f1a

It took 2,177 s on 16 cores. Of its 60 scenarios, 58 held, `control` failed as it must, and one broke two promises.

`backlog-long` broke D52 and D10. The limit was 445 a second, about 55,000 devices waited, and the slowest 10 s served 34% of the limit.
When the 120 s after the last arrival had ended, 39,010 members were still unserved. No saved ballot was lost. [The bug's entry](../../voting/bugs/slow-service-under-a-standing-crowd.md) has what is known of the cause.

### Run 24: part of `all`, on a882333

It had 32 cores, and was interrupted after about 28 minutes, during its last batch. That batch had the scenarios of `standard` other than the backlog, and their verdicts are unknown, except that `control` failed as it must.

| scenario | verdict | slowest 10 s | note |
| --- | --- | --- | --- |
| `backlog-drain` | broke D52 | 71% | It did not drain. All 40,171 members were served. |
| `backlog-cut` | held | 107% | |
| `backlog-long` | held | 88% | Its limit was only 165 a second, which makes a run easier. |
| `backlog-down` | held | 109% | |
| `backlog-cut-small` | held | 84% | |
| `backlog-series` | held | not noted | |
| `unseen-issuers` | aborted | | It ended in its set-up, which was put down to [the judge's own timing](#a-race-in-the-set-up-of-two-scenarios). |

`quiet` and the rest of the 33 scenarios outside `standard` held.

### Run 25: the whole of `standard`, on d42f5eb

It took 1,885 s on 16 cores. Other tests had the machine's other 16, and shared its disk. Of its 60 scenarios, 59 held, and `control` failed as it must. None was aborted, missed its set-up or was repeated.
Outside `control`, each of the 874,872 claims in the logs had a ballot with a receipt. No run forked or miscounted, and the checker passed every link alone.

`backlog-long` held. The slowest 10 s served 190 a second, or 132% of the limit, and about 9,000 waiting devices drained in 102 s. All 27,306 members got receipts, and the longest wait was 186 s.
But the limit was only 144 a second, at a core speed of 33, and the load follows the limit. So this was an easy run, with a sixth of the crowd of run 23, and it does not show that D52 is mended.

### A race in the set-up of two scenarios

The judge fixed the deadline of `unseen-issuers` and `unseen-intakes` before it started the nodes, at the first whole minute that was at least 15 s away. The rest of the set-up takes about that long on their one core, and `officer open` rightly refuses a poll whose closing time has passed.
That would abort the run, and is the likely cause in run 24. Without its transcript I cannot be sure.

I started the old `unseen-issuers` three times at the worst seconds of the minute, on d42f5eb. None aborted, but the polls opened only 4 s, 2 s and less than 1 s before the deadline.
Those trials showed a worse fault. All three were said to hold, though the cut came 10 to 14 s late, and in two of them no voter began in time. By these times the cut came late in about one run of five, so an earlier pass may have missed its aim.

The deadline is now at least 60 s away, and a run misses its set-up unless the first voter has finished before the cut is due. The cut, the two voters and every limit are the same, and the quiet time before the cut is 45 s longer.
Both scenarios then ran once, started at the worst second for the new deadline, and held. The first voter had finished 30 s and 34 s before the cut. A second reader found the change at least as strict, and ran nothing.

### A check of the changes to tests and promises, from ff58184 to d42f5eb

I read these changes, and ran none of the tests. The other changes only add tests or assertions, move code, or reword comments.

| change | finding |
| --- | --- |
| `TestAReplicaInDoubtRetreatsToBeforeTheSnapshot` is now `TestAReplicaInDoubtKeepsWhatStandsAndGivesUpItsPosition` | It is as strict. The old test demanded [the bug](../../board/bugs/retreat-from-entries-that-stand.md), a retreat to 2 entries while 4 stood. The new one has the same steps, demands exactly the 4 entries without their doubted position, and adds a restart. It is still listed as the catch for the planted bug "go back to a doubted step". |
| `TestWitnessedAReplicaInDoubtGivesUpNothingThatStands` must pass | It is stricter. It has the same faults and assertion, and voting must now resume and every doubt end. |
| Two planted bugs are caught by `TestATreeAloneIsConfirmedOnlyByOrForAReplicaInDoubt` | Both are still planted, so I accept it. But a test of the one rule now catches them, where a whole simulated board did, since a new rule rescues those boards. |
| One list in `TestStrayQuotesInAnyColumnHideNoRow` is warned of, where it was refused | It is less strict than at 4d338bc, which added the test. Two of that list's three members are left off the roll, with only a warning. It is stricter than at ff58184, which said nothing. I accept it, since [the refusal also stopped a true list](../../registrar/bugs/ditto-marks.md), and the README lists the bug. No test is expected to fail for it. |
| Two other tests of member lists were rewritten in cf42088 | They are as strict. The row of totals must still be refused, and the state in a listing is still no part of an address. Both have more cases. |
| `evict` in `frozen.test.ts` [holds back the browser's notice](../bugs/read-cut-off-by-clearing.md) | It is less strict in "a secret that is evicted…". The page no longer reads during a real deletion, which is how that test found a bug, and it is given a notice in every engine, whether or not the browser sent one. I accept it, since no assertion changed and a new test cuts one read off on purpose. Nothing tests two reads that are cut off, which stopped the page in 1 of 986 clearings. |
| The same, in "a stalled Cast whose storage is evicted…" | Nothing changed there. `evict` runs in a second tab, so the member's tab still gets the real notice. Chromium's fault can therefore probably still fail that test by a rare chance. |
| "a secret that is evicted…" [waits for the write](../bugs/three-races-in-browser-tests.md) | It is as strict for its own bug, since a signature that was stored alone would still give another recovery code. It no longer closes the tab between the showing of the credential and the end of the write, which it did only by chance. |
| "the second member in a tab…" waits for the page's step back | It is as strict about the claim. A link that is opened during that step is dropped by the page, and no test now meets that. |
| "a change that the page has already heard of…" holds ballots until the page's next question | It is slightly less strict, and I accept it. A try that began before the change can no longer fail it, which is [a known limit](../../pages/bugs/hidden-change.md). Every later try is let through, so a page that forgot the change would still fail. |
| `castAndLeave` moved to `reader.ts`, and `endsSaved` takes the words to look for | They are as strict. The steps and the default are the same. The new test that uses them is expected to fail, for a bug that the README lists. |
| "a test encryption that was pasted…" presses the renamed button | It is stricter, since the page must also lack the old button. |
| The 30 s now excepts [false snapshots for two replicas](../../board/bugs/two-victims-of-false-snapshots.md), and [a split where receipts need four](../../board/bugs/slow-split-with-a-quorum-of-four.md) | The promise is weaker, and that is no fix. D47 in the judge's list is unchanged, so I count both as open bugs, and the first is a lasting halt. Each has a test that is expected to fail and a line in the README. The random tests keep their seeds and limits. No scenario of the judge covers either case. |
| A replica in doubt no longer counts as stale | The promise is stronger again, and the test above now holds the board to it. |
| The promise of secrecy names the custodians | It is narrower in words only. B13 in the judge's list already had that condition. |
| `judge/main.go` | Only two comments changed. Nothing else in the judge changed between these commits. |

### Run 26: the whole of `all`, on 7e2f326

Only documents changed after that commit. The model that wrote its last fixes started this run and wrote this account, since no other was at hand. It changed nothing in the judge.
The run took 2,721 s on 29 cores. A few small clubs ran on the other three in its first minutes. Of its 93 scenarios, 89 held, `control` failed as it must, and three broke a promise. None was aborted, missed its set-up or was repeated.
Outside `control`, each of the 1,707,459 claims in the logs had a ballot with a receipt. No run forked or miscounted, and the checker passed every link alone in each run that had a result.

`unseen-issuers` broke B11, since [its poll was still open 150 s after the repair](../../closing/bugs/late-close-after-issuers-were-cut-off.md). Two backlogs broke D52, and in both every member was served within 120 s of the last arrival.

| scenario | verdict | limit | slowest 10 s | drained |
| --- | --- | --- | --- | --- |
| `backlog-cut` | held | 578 | 95% | in 66 s |
| `backlog-long` | held | 200 | 86% | no, and it need not |
| `backlog-down` | held | 176 | 87% | in 93 s |
| `backlog-drain` | broke D52 | 226 | 72% | no |
| `backlog-cut-small` | broke D52 | 270 | 51% | no |

## What has run on the fourth release

`standard` has run whole on 1a61668, b08b07f, ff58184, 0ee8f1a and d42f5eb, and `all` on 7e2f326, which has the final code.
D52 is still broken, as runs 23, 24 and 26 show. B11 was broken once in run 26. The last run of every other scenario held, and `control` failed as it must.

## The fifth release

A model that wrote none of this release's code made these runs. The authors' own runs of single scenarios are in their entries.

### Run 27: the whole of `standard`, on 4d958650

It took 1,242 s on 25 cores. Other tests had the machine's other seven, and shared its disk. Of its 62 scenarios, 60 held, `control` failed as it must, and `browsers` broke D10. None was aborted or missed its set-up.
Outside `control`, each of the 933,759 claims in the logs had a ballot, and all but one had a receipt. No run forked or miscounted, and the checker passed every link alone.

In `browsers`, one of 16 members on the real page got no receipt, though their ballot is in the log. They reloaded as the ballot left, and then saw "Your code has already been used". I put that down to the judge.
The member began 0.5 s before every host was killed, and so probably went on to a spare link. Their links led to b5, b4 and b1, and of those only b1 was down when the ballot was logged.
After a reload that failed, the judge always opened the first link. That is another address, which has none of the member's progress, and [the guide](../../../docs/voter.md) tells members to stay with the link that answered.
This is an inference, since the history does not say which link the member used. The line was the same in the fourth release. The judge's member now stays with their link, and no limit or load changed.

`backlog-long` held, at a usual limit of 266 a second and a core speed of 44. The slowest 10 s served 251 a second, or 94%. About 16,500 devices waited, and all 70,297 members got receipts, the last of them 26 s after the last arrival. The longest wait was 253 s.
One run does not show that D52 is mended. Run 23 failed with over three times that crowd, and the page now makes fewer requests, so the figures cannot be compared with earlier ones.

`saved-logs` and `blackout` held, but their cores were full for 89% and 48% of the time, and both used up their rolls after the officer's stop. Their polls closed 60 s and 50 s after that stop, and only once the voters had run out.
That fits [the known limit under overload](../../closing/flood-holds-the-poll-open.md), so these two runs say little about a prompt close.

### Run 28: `browsers`, with the mended member

It had run 27's programs, and four of its cores while they were free. It held, and all 19 members on the page got receipts. The transcript does not show whether any reload failed, so this run does not confirm the cause above.

`all` has not run on this release, and nor has any commit after 4d958650.

### A check of the changes to the judge, from 3dc2007e to 4d958650

No time limit, rate, size or fault of an existing scenario changed, and none left a set. Six scenarios are new, of which `turns-short` and `turns-long` are in `standard`. Most other changes only split lines.

| change | finding |
| --- | --- |
| A visitor no longer asks a replica and two issuers for news at Cast | The load is lighter by three requests for each visitor, in the backlogs too. I accept it, since the page does the same for a member who has not claimed. No backlog has members who claimed early, for whom the page asks a majority. |
| B6, D15 and B1 compare claims without their number of changes | B6 now allows a share for a claim that differs from the logged one in that number alone, which version 5 needs for a retry. The slot, the codes' versions and the blinded credential must still match. D15 and B1 are stricter. |
| Each claim must name every change before it | This is a new check, in every run. |
| The remedy for a split stops the replicas cleanly, where it killed them | It is gentler, but runs only once D47 has been broken. No scenario of run 27 reached it, so its new `--accept-risk` was not tried there. |
| Members in Chromium choose "Start on my own device" | It follows the page. No scenario uses a shared device, or the check of a vote. |
| D33 no longer promises that a slow mixer keeps its turn | The promise is weaker, as this release was allowed to make it. `narrow` and its 150 s are the same. |
| D70 assumes that the officer sets `max_members` | The words are narrower than those of the fourth release, and D70 was not among the rows that could change. The product is no weaker: its default limit is still 20 million, which [a small node never could bear](../../board/bugs/unbounded-entries.md). |
