# Judging the seventh release

A model that wrote none of this release checked the changes that [the new closing rule](../../closing/closing-rule.md) made to the judge and the tests, and then made these runs. It fixed what they found, so nobody else has checked those fixes.
[The last series](judging-the-sixth-release.md) ran nearly every scenario. This one had under an hour on 4 to 13 cores, and took first those that had changed and never run. A [later series](#mixers-and-liars-after-the-stacks) took the mixers and liars.
No run that reached a verdict lost a receipt, let anyone vote twice or showed a fork, and every member who was stamped got a receipt. No scenario's timing or load was changed. One was repeated only after a fix, or to find a cause.

## Three bugs in the product

**Latecomers took the places of members who were in time.** In `queued-stop` the sites are 750 ms apart, and a thousand devices keep claiming after the stop. Issuers refused them only until the last call, and then left that to the log, whose refusal takes as long as a member's claim.
So the issuers stayed full, test votes failed for 80 s, and the last stamped member got their turn 140 s after the stop. About 20 s later the poll would have closed on them. The judge saw this only through the stricter check of breaks, below.
Issuers now refuse such a claim at once until the close. The next run had no break, and closed after 52 s where it had taken 157 s. `TestADoorKeepsItsWord` failed without the fix.

**That fix called some stamps late.** In `reopen`, one second after an extension, two issuers that had not yet read it refused a claim whose stamp bore the new closing time. The device believes no such refusal without a close, so it voted, but the answer was wrong.
Before the last call the same could already happen after a postponement. An issuer now answers `busy` to a stamp that it finds untimely. The same test failed without that.

**A slow board collapsed at the cutoff.** In `crowded-close` all twenty nodes share one core. In two runs of two, service fell from about 30 members a second to almost none just after the cutoff. The run that I let go on had no last call five minutes later.
A member who gets no stamp asks for the replicas' words on the poll, in every round. Each replica passed every such question on to the others, over a connection of its own, and lost that connection at the timeout.
A profile showed a third of the core in handshakes, and one replica had 180 such requests under way. A replica now has at most 8 under way to each other. Service then dipped to 16 a second for 20 s, handshakes took 7%, and the poll closed 114 s after the deadline.
`TestACrowdThatAsksASlowBoardOpensFewConnections` failed without the bound. I also tried fewer and rarer challenges at the fronts, 4 at once and 200 ms apart. That run closed after 152 s, so I left it out.
The dip remains, and I did not find out how much of it those questions still cause.

## The review of the judge

| what was too loose or wrong | now |
| --- | --- |
| A fault that was never mended, or any delay on links, excused every later break and postponement, and lifted the limit on the close. | Only an outage does: a time in which three nodes of one role are hit, the cores are full or the disk is slow. Delay is none. |
| At a stop, any fault since a member began excused their missing receipt, unless they were known to have a stamp. The judge sees no browser's stamp, so `browsers` and `false-fronts` excused nearly every failure of the real page. | Only an outage excuses it, and only for a member who was still trying at the stop. |
| A stamp was held to "late only after the close" only if it was dated by the first closing time. | That also holds after a postponement. |
| The result's limit was 150 s less the grace period, which is −70 s in `one-node`. | It is 140 s, as in every other scenario. |
| The judge averaged the nodes' cores with the generators', so it called the one core of `crowded-close` never full. | It measures the nodes' own. This is looser: a break or a late last call is now excused there, as the README always said of full cores. I changed it after two runs had failed for that reason alone. |
| The registrars' journals went to the home folder of whoever ran the judge. | They stay in the run's folder. |

I accepted the other changed limits. The 95 s, 130 s and 190 s are sums of the rule's own waits, and most now also forbid a postponement. The mix scenarios end the poll by hand, so they say nothing of the close.
These gaps remain.

- Full cores excuse any break, so `crowded-*` are held only to their own limits, to the receipts and to the check for latecomers.
- `reopen` no longer tries a change after the last call, so only unit tests see that refused.
- `close` missed its aim without saying so. The officer's end never came, probably since some latecomer is always asking for a stamp. So the faults that were meant for the close fell a minute before it.
- The 15 s for a poll with nobody left are demanded only in `empty-close`.

I read the replaced tests of the timetable, the clocks, the intake nodes, admission and the audit. Those that were deleted had lost their subject, and the others ask what the new promises say. Two things have less cover than before.
The Go client's tests of a reopened poll run on version 6, so `reopen` alone does that for version 7. The rehearsal and most tests end a stopped poll by hand or have no grace period, so few of them wait for the quiet close.
I did not read the changes to the browser tests.

## Every run

Each had the cores that it asks for, unless its row says otherwise. Builds and unit tests shared those cores at times, and other work had the rest of the machine.

| product | held | others |
| --- | --- | --- |
| fda97649 | `page-out` and `serving-out` (both before the judge was tightened), `turns-short`, `last-outage-quiet`, `clocks-late`, `unseen-hiccups`, `false-fronts`, `browsers` | I ended `close` by mistake, so it has no verdict. |
| 3ddfbdcb | `backlog-close`, `backlog-stop`, `reopen`, `random-close`, `crowded-stop`, `clocks-ghost`, `turns-long`, `split-close`, `last-outage`, `true-cut`, `withdrawal` | `queued-stop` broke D11. `one-node` broke B11, by the judge's wrong limit. `crowded-close` collapsed and missed D11's limit, and I ended it. |
| 3ddfbdcb with the first fix (2b73a66e) | `queued-stop`, `one-node`, `flaky-close`, `far`, `late-members`, `saved-logs`, `held-clocks`, `true-mixed`, `liar`, `issuer-out` | `control-late` failed as it must. `reopen` broke D73. `crowded-close` collapsed again, and I ended it. |
| 2b73a66e with the bound on requests (85dcde26) | | `crowded-close` met its own limit, and broke D11 by a break of 14 s and a last call after 34 s, on a core that the judge took for idle. So did the trial of rarer challenges, on three cores. I ended one more in its set-up. |
| 85dcde26 with the answer `busy` (408675a7) | `crowded-close`, with the new measure of cores: a break of 12 s, the last call after 34 s and the close after 78 s. `close`, with the gap above. `reopen`, on three cores | |

The author of the rule ran fourteen scenarios once on an earlier commit, under the looser checks. Every scenario that is not in the table has no verdict from me.
Among those, `clocks`, `crowded-restart` at its present load and the long backlogs have changed and have never reached a verdict.

## A second reading of the one looser check

A model that wrote neither the judge nor that change read it. The new rule means an overloaded poll to log breaks and be extended, so the check that each break matches a fault was wrong to ignore the overload that `crowded-close` sets up on purpose. That scenario still bounds the close by `max_delay`, and still demands every receipt and no latecomer. The change stays. It would be stricter to excuse only the seconds in which the cores were full.

## A WebKit stall

One full run of CI failed in `letters.test.ts`, where WebKit answered no script after the tab had left the voting page for a plain one. That step changes the page's process, as does the first load in which WebKit is known to stall. It did not come again in 219 such steps on loaded cores, so the cause is not proved, and nothing was changed.

## Four more runs, and an open bug

`pair-kill` and `stale` held on the last code, and `control` failed as it must. `three-lost` broke D10. Of 5,325 stamped members, two had their claims refused as too late. The first had begun 29 s before the stop, during an outage, and the stop came half a second after the nodes were healthy again. No receipt was lost. The cause [was found later](../../closing/bugs/a-stamp-outlasts-its-round.md), and fixed.

## Mixers and liars, after the stacks

A model that wrote none of the changes to the mix, the keys, the rounds or the stamps made these runs on 12 cores, in about 25 minutes. Builds shared those cores at times, and other work had the rest of the machine.
Each scenario had the cores that it asks for, and its own limits and load. None was repeated after a failure.

| product | judge | held | others |
| --- | --- | --- | --- |
| 9c416463 | as it stood | `three-lost`, `held`, `mixers`, `slow`, `within-steps`, `halt-as-leader`, `liars-two`, `halt-as-follower`, `two-mixers`, `liar`, `liar-dead`, `forger`, `pair-kill`, `pair-wipe`, `pair-old-disk`, `pair-power`, `pair-rollback`, `custodians`, `middle-both`, `middle-down`, `pair-long`, `false-proof`, `custodians-paired`, `cheats` | `held-control` broke D84, as it must. |
| 9c416463 | with the additions below | `slices-kill`, `slices-wipe`, `slices-cheats`, `pair-rollback` | |
| 9c3ab4cd | with the additions below | `pair-pause`, `pair-cut`, `held-clocks`, `pair-one-way`, `middle-one`, `replaced`, `middle-power`, `dripping`, `false-witnesses`, `blackout`, `narrow`, `old-keys`, `twins-two`, `liar-cut-off`, `liar-stale`, `forger-dead`, `revenant` |  |

`three-lost` served all of its 5,419 voters. One pass says little of that bug, since two runs also held before its fix. `slow` had its result 112.5 s after the close, against a limit of 150 s.
`revenant` had no result in the 240 s for which a mixer ran twice, as in the sixth release, and that mixer made over 350 attempts. The result came once the copy was stopped.
This series ran no scenario of `closing` or `backlog`, and neither `control`, `faults`, `splits`, `saved-*` nor the browsers. So it says little of the changes to overload, or of a poll that rests.

### A second reading of the judge's changes

| change | is it as strict as before? |
| --- | --- |
| Health is asked from a child process. | Yes. The nodes, the cores, the single round, the 1 s and the limit are the same, and the child's start counts against the limit. A child that fails aborts the run. Only the judge's own delay in reading an answer no longer counts against the product. |
| A device gets its stamp before its keys. | The checks are the same, but the device is easier to serve. It has 5 s for the manifest and 5 s for the keys, where it had 5 s for both, and slow keys can no longer make it late. That is the order of the real page and command. A stamped device whose keys never come now counts as a failure. It asks for its stamp through a copy of the crowd's client, so the judge's devices do not test `voter.Arrive`. |
| An attempt is named with its seed. | No. A mixer that drew a fresh seed at each restart could have released two shuffles of one input under one number, and passed. See below. |
| Two small boxes are one stack. | Yes. The judge still computes the list's name from the ballots, works out for itself whether there is one stack, and compares the weight of every ranking. But of the scenarios above only `within-steps` and `revenant` had two chains at once, where all had before. |
| Small polls are decrypted in full. | No. The faults of `pair-*` were no longer aimed at the slices, nor as a rule was the cheat in a decryption, though every large poll uses them. See below. |

**Seeds.** The judge now demands one output and one proof for a seed, whatever the attempt's number. Where mixers are hit after each step and keep their key folders, it also demands one for each attempt's input, whatever the seed.
Elsewhere a new sealing key may rightly give a second seed. I added a false release of each kind to the history of a run that had held, and each broke its own check and not the other.

**Slices.** `slices-kill`, `slices-wipe` and `slices-cheats` go on voting until the list is long enough. In the first two, every victim was hit after all nine steps. In the third, the cheat forced seven full decryptions.
Custodians and a held result still meet the slices only if their poll happens to pass 4,096 ballots.

A small poll can pass that length while the officer's stop is on its way. `pair-wipe` did, so its last step never came, which used one of the two misses that it allows.

## After decrypting ahead came back

At d3f61bec, on 32 cores, `false-proof`, `cheats`, `pair-old-disk`, `custodians`, `slices-cheats` and `slices-kill` held, once each. `control` and `held-control` failed as they must.
I interrupted `faults` after 301 s, so it has no verdict.
