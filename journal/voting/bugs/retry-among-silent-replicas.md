# Silent replicas held a stalled ballot up for too long

**How it showed.** A tester of the pages saw a further try of a ballot take 40 s while the replicas were silent, and 80 s after a reload. A member whose line reaches only the intake nodes could so miss a short grace period.

**The cause.** The [fix for a line that returns](../../pages/bugs/ballot-after-a-tunnel.md) asked the replicas for 20 s, then an intake node, and then the replicas for 20 s more. After a reload the page checks once before it arms the send on leaving, and once before its first try. A silent check did not count for the second.

**The fix.** Only the silence that follows an intake node's answer proves anything, so the first question now ends after 3 s of silence. The second ends after 15 s, which gives the last replica the 12 s that any request has.
Both limits hold only until some replica answers. The others then have their 10 s as before, and an answer that came late is no longer dropped at the limit. A first try may rest on a silent check, as on an answered one. The logic is in `web/client/lookout.ts`.

**The worst case.** After an outage the board waits for the longer of the grace period and `ReturnTime`, which is 9 to 68 s. By then such a member's page has reached an intake node, with `/healthz`. The table gives what then remains before the ballot is sent. These figures are worked out from the schedule.

| | before | now |
| --- | --- | --- |
| one check, with every replica silent | up to 40 s | 18 s |
| the checks after a reload | up to 80 s | 18 s |
| the part of a check that follows `/healthz` | up to 20 s | 15 s |

With the first question and the ballot's own answer, the ballot is saved at most 20 s after `ReturnTime`. So a grace period of 90 s covers the return from any outage.

**Tests.** `web/client/lookout.test.ts`, on a simulated clock. With the old waits put back, its first two tests failed with 32 s and 64 s.

**Cost.** If no replica answers within 3 s, the page makes one request to an intake node and asks the replicas again. A replica whose list takes more than 12 to 15 s to arrive is not heard, where it had 17 to 20 s.

**Still open.** Those 20 s are beyond what the board allows, so with a grace period under 90 s such a member can miss the close. The last test in that file is expected to fail.
A wait of a second or two would fit, but would take a slow replica for a silent one, and let an outdated ballot through. The fix to try is to add the 20 s to `ReturnTime`, which delays every close that follows an outage. That was not tried.

**Since version 5** [the claim names the changes](../claims-name-changes.md), and no ballot is recalled. That closed what this file left open.
