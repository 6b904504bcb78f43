# After an outage, the brake kept out members whom the cluster could have served

**How it showed.** The judge found it. After [the collapse](collapse-after-an-outage.md) was cured, `backlog-cut` and `backlog-down` still served only 57% and 72% of their limits in their slowest 10 s.
A later run of `backlog-down` on c90921c was worse. Its limit was 267 a second. From 30 s after the repair it served about 115, and its backlog grew from 8,000 to 19,000 without end.

**Cause.** There were two.

- The brake tightened whenever one submission took 400 ms. In that run about 110 members a second came in, which is near the brake's floor, and a ballot still took 0.55 s by the median. The nodes' fixed work and the refusals of the crowd kept the board that slow.
  So the brake was waiting for a promptness that no rate could give, and the growing crowd kept it so. A ballot had taken 0.4 to 0.6 s when the limit was measured.
- Devices that got the page during the outage all come at the repair, and keep the board slow for about 10 s. The brake stayed at its floor through that, so nobody was ready to follow them. It then needed 8 s to climb.

**Fix.** A submission is slow after 550 ms. And the brake always lets in four fifths as many as finish, so a queue shrinks slowly, and the rate is near the right one when it ends.

**Trials.** Each is one run on 11 cores of a busy machine, with the nodes on three. They were stopped before the count, so they are not verdicts. [The judge's runs](../../testing/trials/judge-runs.md) have those.

| slow after | scenario | limit | served in each 5 s, from 10 s after the repair |
| --- | --- | --- | --- |
| 750 ms | `backlog-down` | 261 | 156, and then 196 to 283 |
| 750 ms | `backlog-cut-small` | 217 | 196 to 242 |
| 550 ms | `backlog-down` | 189 | 176, and then 216 to 418 |
| 550 ms | `backlog-cut-small` | 261 | 200 to 337 |
| 550 ms | `backlog-long` | 260 | 154 to 298 |

The last one missed the 80% for half a minute, with 20,000 devices waiting, and then served its whole limit with more. Other work on the machine may explain that, but this was not shown. The same three cores have measured limits from 112 to 318.

**The fix is partial.** In [the judge's runs](../../testing/trials/judge-runs.md) since, `backlog-cut-small` held with 132%, `backlog-long` served 79% and 65%, and `backlog-down` served 65% and did not drain. None had the dip just after the repair.
In the last, the cluster served about as many as came for 100 s, while over 3,000 waited. Run 14 had such a stretch too, before this fix. Its cause is not known.
One guess is that those devices had the page and were asleep between rounds of up to a minute, and that each then lost to newcomers at an issuer. [A later count of the waiting devices](slow-service-under-a-standing-crowd.md) did not bear that out in `backlog-long`.
Before this fix `backlog-long` had once served 92%, of a lower limit, so nothing shows that the fix helps that scenario.

**Test.** `TestARoleIsNotLeftWithoutWorkWhenItsQueueEnds` failed without the second change. Only the judge's `backlog` set shows the first.

**Cost.** While a backlog stands, a claim takes about 1.5 s where it took 0.8 s, and most devices then ask a second issuer too.

**Wrong guesses.** I expected that the brake only had to ease faster, or that refusals cost too much. Refusals took about 8% of the nodes' time with 19,000 devices waiting.
A bound in milliseconds can still be below what a much slower machine manages with no load. Its brake would then rest at the floor while a crowd waits and processors are short.
