# Judging the sixth release's later fixes

A model that wrote none of the fixes made these runs, after [the first ones on this release](judging-the-first-fixes.md).
Each scenario had as many cores as it asks for, on a machine whose load was about 20 to 340. Those that the fixes touch went first, and then those that had not yet run. No scenario's limit, timing or load was changed.

## Runs

Of 69 runs, 68 held, and one broke a check. No receipt was lost, nobody voted twice, and no reader saw a fork.
Fixes came between the runs, so most did not run on the last code. `crowded-stop` ran twice, since admission had changed. `control-two` was stopped for lack of time, and is not counted.

| the product's commit | held | other verdicts |
| --- | --- | --- |
| 3ba0b881 | `pair-long`, `unseen-hiccups`, `custodians-paired`, `reserved`, `sites-lost`, `late-members`, `moves`, `three-lost`, `three-lost-one`, `browsers`, `crowded-stop`, `torn`, `unseen-intakes`, `reopen` | `crowded-close` broke D11. |
| 3cb89e5d | `unseen-issuers`, `slow-close`, `backlog-close`, `far`, `backlog-stop`, `serving-out`, `ceiling`, `last-all`, `liar-dead`, `true-cut`, `turns-long`, `cheats`, `false-proof`, `power` | |
| 4db02677 | `one-node`, `custodians`, `one-far`, `replaced`, `starved-turns`, `pair-cut`, `pair-one-way`, `held`, `blackout`, `close`, `board-out`, `intake-out`, `split-close`, `clocks-ghost` | |
| 21d6f76b | `last-host`, `last-blip`, `last-issuers`, `clocks`, `clocks-late`, `liar`, `forger`, `liar-cut-off`, `liar-cut-two`, `liar-overload`, `liar-stale`, `forger-dead`, `dripping`, `false-witnesses`, `forger-cut-off` | |
| 3c69ffe0 | `forger-cut-two`, `twins`, `twins-two`, `crowded-stop`, `twin-split-4`, `twin-split-5`, `twin-split-2`, `halt-as-follower`, `halt-as-leader-dead`, `halt-as-follower-dead`, `forger-long` | |

**`crowded-close` still broke D11.** The last call came 101.5 s after the deadline, and the close 115 s after it, where the judge allows 110 s. Before [the fix](../../voting/bugs/newcomers-overtake.md) that was 215 s.
All 3,668 who began in time got receipts, and so did 3,600 who began later. The last call waits for all who reach an issuer within 30 s of the deadline, and the nodes' one core served about 55 a second.
The fix's author reports closes after 71 to 80 s at about twice that rate, and has left the rule as it is, since a shorter wait would risk D10. The scenario was not repeated here.

**`torn` held here, but does not always.** [Another run](../../closing/bugs/torn-on-two-cores.md) on the same commit broke D10 and D49.

## What has not run

| set | scenarios | run here | run here or in the first runs |
| --- | --- | --- | --- |
| `closing` | 43 | 30 | 43 |
| `liars` | 28 | 21 | 26 |
| `mix` | 22 | 7 | 7 |
| `standard` | 82 | 40 | 56 |
| `all` | 140 | 68 | 92 |

The six older `backlog-*` were left to the author of the fixes for crowds, and are not counted as run. These others are in neither of the two series. Each is named once.

- In `liars`: `control-stale`, `control-two`.
- In `standard`: `faults`, `held-clocks`, `middle-both`, `middle-down`, `middle-one`, `middle-power`, `mixers`, `narrow`, `no-mixers`, `no-mixers-strict`, `pair-kill`, `pair-old-disk`, `pair-pause`, `pair-power`, `pair-rollback`, `pair-wipe`, `rolling`, `saved-logs`, `saved-states`, `slow-disks`, `splits`, `three-lost-late`, `three-stale`, `two-mixers`, `within-steps`.
- In `all`: `chaos`, `crowd-out`, `disk`, `full`, `full-strict`, `lame-restart`, `long-split`, `loops`, `loops-strict`, `nuisance`, `old-keys`, `one-way`, `quiet`, `revenant`, `slow`.

## The judge itself

- An edit that took `one-way` out of the set `closing` took `one-far` with it, which then belonged only to `all`. It is back.
- `power` gives `--without`, and fails no check, if three replicas are not healthy within 20 s. So it would miss that breach of D46. In this run they were healthy after 1.2 s, with no flag. The scenario is unchanged.
- Four rows of [the list of promises](../../../judge/PROMISES.md) now promise less, without the mark that says so. D11 allows the waits for members, of up to an hour each. D12 leaves out the officer's stop, D47 needs five honest mixers, and D69 leaves out elections on private addresses. The judge's checks are as they were. D11 has since been put back. The other three now have the conditions that the manual already gave.

## Changes to existing tests

The removed and changed lines of the Go and TypeScript tests, and of the judge, were read from 6c4e1b18 to 24667c5e. This review did not run those tests. These now accept more than they did.

| test | what it now accepts | finding |
| --- | --- | --- |
| `TestAMovedClubStartsOnOnlyOneMachine`, `TestACopyOnANewMachineDecryptsNoSecondList` | They pass where the other copy runs, or the backup is at hand. | The harder cases are still open, and are kept as expected failures. |
| `TestAFederationThatGivesUpAClaimStaysValid` | Its passing successor lets the issuers keep their checkpoints. | The case in which they lose them is kept as an expected failure. |
| the rehearsal's `requireNoBlame` | A replica that passed a dishonest order on may be accused. | That replica ran under the order, so this is sound. A false accusation of it would go unseen. |
| `TestAMixerTakesEachRootOnce` | It expects 800 roots in place of 600. | That is the cost of checking the shares, and the count is still exact. |
| `TestAnExportThatIsKilledInItsCheckGoesOn` | A finished export may be repeated. | This is meant, and the test checks that the copy's page is left alone. |
| `FuzzUnknownSettings` | It skips a file with a setting in capitals. | Such a file is now refused, which has its own test. |
| `FuzzEnvelopes` | It compares four fields, and not the whole envelope. | The only older field that it leaves out is never read from a file. |
| `TestWhatACSVWriterSavesIsReadBack` | It declares its addresses as shared. | Many members at one address are now refused otherwise, which has its own test. |
| `TestSettingsFollowARenamedGroup`, `TestCommentsAndReferencesFollow` | Each has lost one edit. | Emptying or doubling a name that is referred to is now refused. That is tested for classes, and not for groups or candidates. |
| `TestReleasedClubFinishes` | It unpacks with `--touch`. | Old file times would make the anchor a copy, which an upgrade in place does not. |
| the browser's test of the check code after a look at the results | It opens a new tab and reloads, and no longer goes back. | The page now forgets the code on purpose, and another test checks that. |

`TestLoneReplicaThatLostSavedBallotsStops` [cuts its file elsewhere](../bugs/lost-ballot-test-lost-nothing.md), and is as strict: it demands the same, and fails if it cannot find the ballot. Two planted bugs follow a changed condition, and plant the same faults.
Two browser tests did not match a claim that states its wait, and have been mended.
The first review was wrong about `TestASilentRelayHoldsUpNoMail`. Its 10 s is the mailer's setting, and the test's limit is still 60 s, so it is no looser.
