# Judging the one line, and the fixes beside it

A model that wrote none of the fixes made these runs, after [the earlier ones on this release](judging-the-later-fixes.md).
The fixes touch the queues, the close, health under one-way cuts and hung disks, catching up, and the fronts' rosters.
There were four cores, on a machine whose load was about 80 to 620. Each scenario had as many as it asks for, so none that needs more was run. No scenario's limit, timing or load was changed for these runs.

## Runs

Of 28 runs, 27 held, and one broke through a fault of the judge. Twelve of the scenarios were in neither earlier series. No receipt was lost, nobody voted twice, and no reader saw a fork.
Fixes came between the runs, so most did not run on the last code.

| the product's commit | held | other verdicts |
| --- | --- | --- |
| 7bb94872 | `serving-out`, `torn`, `crowded-close`, `crowded-stop`, `power` | |
| 3bfd3f73 | `one-way`, `false-fronts`, `disk` | |
| 0ab387d8 | `slow-disks`, `lame-restart`, `three-stale` | `browsers` broke D10 and its set-up. |
| 9d26d236 | `pair-wipe`, `middle-power`, `no-mixers-strict`, `unseen-issuers`, `browsers`, `three-lost-late` | |
| c855e961 | `issuer-out`, `slow-close`, `true-cut`, `late-members`, `turns-short`, `last-outage` | |
| ce787f81 | `rolling`, `weak-close`, `pair-power`, `pair-rollback` | |

**`browsers` broke through a fault of the judge.** One member's page said that their ballot was saved, and the log had a ballot for each of its 6,469 claims. But the judge never took that receipt.
It meant to reload the page at the claim, and waited for an address that ends in `/claim`. Since [the one line](../../voting/bugs/reservations-skip-the-queue.md), a member who has waited for a turn sends even their first claim as `/claim?waited=…`. This member voted as the intake nodes were down.
The run did not record the address, but a separate try in Chromium showed that the pattern misses such a one. The judge now compares the path, as it already did for ballots. The scenario then ran once more, and held. Reloads are drawn at random, so that run may not have met the same case.

**`torn` held, but not through a fix of the product.** The judge's device has become more patient, as the review below says. The slowest recovery took 25 s of the 40 s allowed.

**`crowded-close` held here, but does not always.** The close came 78 s after the deadline, where 110 s are allowed. The author of the fixes for crowds saw it [break D11 twice](../../voting/trials/backlogs-on-reserved-cores.md) on a slower core, and saw `tenfold-issuers` break D52.

## What has not run

These are in none of the three series on this release.

- In `liars`: `control-stale`, `control-two`.
- In `standard`: `faults`, `held-clocks`, `middle-both`, `middle-down`, `middle-one`, `mixers`, `narrow`, `no-mixers`, `pair-kill`, `pair-old-disk`, `pair-pause`, `saved-logs`, `saved-states`, `splits`, `two-mixers`, `within-steps`.
- In `all`: `chaos`, `crowd-out`, `full`, `full-strict`, `long-split`, `loops`, `loops-strict`, `nuisance`, `old-keys`, `quiet`, `revenant`, `slow`, `backlog-cut`.
- Run only by the author of the fixes for crowds: `queued-stop`, `tenfold`, `tenfold-issuers`, `backlog-cut-small`, `backlog-drain`, `backlog-long`, `backlog-down`, `backlog-series`.

So nobody else has run `queued-stop`, which is the scenario for the one line. No control ran in this series.

## Promises

No row of [the judge's list](../../../judge/PROMISES.md) or of [the manual's](../../../docs/promises.md) has become weaker, and D11 is unchanged. D46 has a stricter check, and D60 promises more.
The default limit of D70 falls from 100 to 20 million, so a larger society must now set `max_members`.

[The specification of the close](../../../docs/specification/closing.md) does allow more in two ways. A crowd may hold the poll for up to 68 s longer, and its limit of an hour now leaves out outages and the waits after them. Before, each outage began that limit afresh, so only the first is a longer wait.

## Changes to existing tests

The removed and changed lines of the Go and TypeScript tests, and of the judge, were read from a36f742a to cb6038c1. This review did not run the Go and TypeScript tests. These now accept more than they did.

| test | what it now accepts | finding |
| --- | --- | --- |
| the judge's `device`, in every scenario with ordinary voters | Loading the election may take over 5 s. The device used to begin again, and now keeps the slow try beside the next. | Real clients wait 12 s or more, so the old device was wrong. The checks are the same, but they are easier to pass, and the old device is what broke D10 in `torn`. |
| `TestTheLastCallWaitsForThoseWhoAreWaitingAndNotForNewcomers` | If a short overload never ends, the last call comes 198 s after the deadline, and not 130 s. | The time is still exact. This helps D10, and takes the product further from D11. |
| `TestAPaperFromAfterTheCopyCounts` | A person must cancel two envelopes that the marking used to set aside by itself. | This is meant, and the test checks that it asks about just those two. |
| `TestTheUpgradeTellsAMemberWhoseSlotChanged` | It no longer prints the new letter before the upgrade. | That case is now `TestNoNoticeDeniesAPaperOfTheNewSlot`, which expects "may not count" in place of "will not count". The old words were false for the new paper. |
| the browser's test of a club that has gone back unawares | The club need pause only once the member casts again, since the page's first try is now lost. | The case is harder, but this test no longer shows that opening the page is enough. |
| the browser's test of a queued member | The first claim may state its wait. | This is meant, and the test still checks the group that gets the claim. |
| `TestAClaimStatesItsWaitForTheTurn`, which is new | It asks again for a turn that fronts refuse as they start. | That is its set-up. Its check of the claim is the same. |

Two tests are gone. `TestAReservationWaitsItsTurn` was expected to fail, and demanded one particular fix. `TestClaimsThatAskNoTurnDoNotOvertake` demands the effect. `TestTooManyReplicas` demanded the refusal that was itself the bug in D60, and a new board of eight is still refused, with a test.

`power` is stricter, since it now fails if three replicas do not resume within 20 s. `TestANameThatIsReferredToStaysItsOwn` now covers groups and candidates. The last review had found both gaps.
`TestAPaperFromBetweenTwoRestoresCounts` is no longer expected to fail. Nor is the browser's test that a member who came by link gets their check code back, though they now need a PIN for it.
The other changes are as strict as before. They rename a test, add cases, share code, follow a changed signature, size or default, or give a mock a truer answer.

Another model read the change to `browser.mjs`, and found it as strict: it waits for the same request, whatever its query.
