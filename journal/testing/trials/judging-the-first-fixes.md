# Judging the sixth release's first fixes

A model that wrote none of the fixes made these runs. [The earlier runs](judging-the-final-code.md) were of the fifth release, and [later ones](judging-the-later-fixes.md) fill many of the gaps named here.
They had six cores, which other builds and tests sometimes shared, on a machine whose load was 50 to 580. Each scenario was to run once, in a set order, for as long as there was time. Three ran twice, for the reasons below.

## Runs

Fixes came between the runs, so most did not run on the last code. Of 49 runs, 43 held, two controls failed as they must, and four broke a check. Outside `control`, no receipt was lost, nobody voted twice, and no reader saw a fork.

| the product's commit | held | other verdicts |
| --- | --- | --- |
| 2cefb566, before the new rules for outages | `roll`, `withdrawal` | |
| 51f5517f | `custodians`, `held`, `false-fronts`, `late-members`, `sites-lost`, `issuers-apart`, `reserved`, `crowded-stop`, `last-all`, `weak-close` | |
| 894f1a5d | `cheats`, `browsers`, `serving-out`, `issuer-out`, `last-outage`, `one-far`, `slow-close` | `page-out` broke D147. `third-issuer` broke D44 and D49. |
| 609c3e9d | `page-out`, `third-issuer`, `turns-long`, `false-proof`, `unseen-issuers`, `unseen-intakes`, `starved-last`, `starved-pause`, `flaky-close`, `liar-dead`, `stale` | |
| 5013b94d | `starved-turns`, `true-mixed`, `true-cut`, `random-close`, `liars-two` | `crowded-close` broke D11. `held-control` failed as it must. |
| 6c4e1b18 | `twin-stale`, `forger-overload`, `halt-as-leader`, `far`, `turns-short`, `true-pause`, `last-outage-quiet`, and `roll` again, since it had run only on the earliest code | `torn` broke D49. `control` failed as it must. |

That is 28 of the 43 scenarios of `closing`, 6 of the 28 of `liars`, and 27 of the 82 of `standard`. The older backlogs, `nuisance` and `crowd-out` need more cores, and there was no time for the rest.
Of the new scenarios, `reopen`, `one-node`, `ceiling`, `backlog-close` and `backlog-stop` have not run in their present form.

## The four that broke a check

**`crowded-close` found a bug that is open.** Twenty nodes on one core served about 45 members a second, while 300 a second came, up to 3,000 at once. All 4,095 who began in time got receipts.
But the close came 215 s after the deadline, where the judge allows 110 s and then sends no more members. At least 3,673 who began over 30 s late were counted.
Nodes that turn claims away serve newcomers as readily as those who return, so the last of those who were in time waited for over 166 s. Served first, they would have needed about 70 s. The scenario was not run on the fifth release.

**`torn` missed its time for recovery once in four tries.** The twenty nodes did not all answer within one round until 53 s after the repair, and the limit is 40 s. In the second half of that limit, the only failures were four questions that got no answer within a second.
Its two cores were 91 to 99% busy then. The fifth release's programs missed the same limit in their one run, so the cause seems to be too few cores, and no new fault. The scenario was left as it is. All 7,876 receipts held.

**`third-issuer` first ran before its fix.** So it has been seen to fail without the fix, and to hold with it.

**`page-out` was the judge's mistake.** The night watch did alert, but in other words than the judge looked for. It now looks for the alert's name.

## Changes to the judge

A tester of whole histories, a model, wrote the delayed links, the torn writes, the checks of refusals and look-ups, and most of the new scenarios. Its scenario with real fronts behind HAProxy had never finished a run, and was left out.
No older scenario's limit, timing or load changed.

| blind spot | now |
| --- | --- |
| In `cheats`, nobody named the mixer with the false proof. | `false-proof` has that cheat alone, and the checker must name it. |
| Nothing showed that an early share would be seen. | `held-control` must break D84, and did. |
| D12 was said to assume that the host is a replica. | Only the list was out of date. The scenarios hit the issuers. |
| `false-fronts` was said to tell the page no lie. | It already told nine, and each fired. |
| No poll closed on starved cores. | The three `starved-*` give up half of their cores after the set-up. Two of them were still full for only a tenth of the time, so `crowded-stop` and `crowded-close` overload theirs. |

## Changes to existing tests

The removed and changed lines of the Go and TypeScript tests from b317e9f4 to 6c4e1b18 were read. These became less strict.

| change | finding |
| --- | --- |
| Both checkers' tests count the reference election `r86` by version 5's rule. | [The new rule](../../counting/bugs/ers97-deferred-surplus.md) gives other stages than the reference. The rulebook's model election gives the same output under both rules, so it supports neither. |
| `TestASilentRelayHoldsUpNoMail` has a patience of 10 s in place of 3 s. | Its commit gives no reason. |
| The checkers' reports on random logs were compared in full only for verified records. | This is mended. |
| The page may have 97 KB in place of 92. | [The fixes](../../pages/bugs/the-page-grew-with-its-fixes.md) had then taken it to 94. The limit on a whole visit is the same. |
| Two refusals of overvotes in a file of papers, and a check of whom the officer waits for, are gone. | They seem to follow changed behaviour. That was not confirmed. |
| Tests of papers, seals and changes ran only on version 5. | This is mended. |

D10 and D11 now name the limited wait for sign-in and for the page's hosts. The README lists a breach of D69 as a known issue.
