# A short stall at the cutoff shut members out, with no extension

**How it showed.** The judge's `crowded-restart` and `split-close` each [broke D10 once](../../testing/trials/judging-meetings-and-the-new-path.md) while the members' own process was starved. So I asked whether starved servers alone can do that.

**The search.** All twenty nodes had one core, and the members another. For the last 8 s before the closing time, 40 or 200 members came each second, on new connections as the page does.
Unless its row says otherwise, a fault lasted from 10 s before the closing time until 20 s after it, and a node that *stutters* runs for a tenth of each period. Each pattern ran once, and was stopped 14 s after the repair.

| fault | members a second | at the end |
| --- | --: | --- |
| The issuers stutter, with periods of 0.3, 2 and 4.5 s. | 40 | extended |
| The replicas stutter at 4 s, or all nodes at 2 and 4 s. | 40 | extended |
| The intake nodes stutter at 4 s. | 40 | All 311 had stamps, and the poll had its result. |
| All nodes are paused from 1 s before the closing time until just after the cutoff. | 40 | extended |
| 20 busy loops share the nodes' core. | 40 | extended |
| 100 do. | 40 | Tests had failed, and there was no last call yet. |
| 30 do, or the issuers stutter at 1 and 4 s. | 200 | the same |
| Two issuers are paused, and the others stutter at 4.2 s. | 100 | the same |
| Two are paused, and the others for 4 s across the cutoff. | 100 | extended, since the one core was full |

None shut anyone out. A test has 5 s where a member has 12, so plain starvation fails the tests first. I take the judge's two failures for starved devices, which no server can tell from latecomers.

**Cause.** The last row was aimed at a gap in that argument, and its load hid the gap. A member whose first two links are silent comes to the third after 9 s, and has 3 s left. A test passed a link that answered within 5 s, even after the cutoff.
With 40 members on idle cores, the same fault **cost 5 their votes**, and the poll closed by itself 13 s after its closing time.

| option | outcome |
| --- | --- |
| Give every test 2 s. | Not built. Any hiccup in the last minute would extend the poll. |
| Give only a letter's third link less time. | Not built. If all five links wake together, a test cannot tell which was the third. |
| Allow more than 12 s. | Not built. It changes the record's rule, and admits more latecomers. |
| A test that begins before the cutoff counts only links that first answer by then. | Chosen. A later answer is one that gives no stamp. Only the last two tests have less time, 4 and 2 s. |

**Tests.** `TestAShortStallFailsATestOnlyAcrossTheCutoff` fails without the fix. The judge's new `last-stall` broke D10 before it, and afterwards the poll was extended and all 40 got receipts.

**Cost.** A stall of 2 to 5 s across the cutoff now extends the poll even if it harmed nobody. A first answer takes three round trips, so links of over about 650 ms keep extending it up to `max_delay`, as those of over a second did before.

**What is left.** A stall that ends just before the cutoff still passes, and may leave a member on their third link too little time for the page, the start and the stamp. That is about three round trips.
