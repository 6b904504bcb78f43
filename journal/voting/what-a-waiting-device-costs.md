# What a waiting device costs

**Problem.** [The waiting room](waiting-room.md) made the judge's `backlog-long` worse. After 60 s without a quorum, 2f8d3945 had served 94% of its limit. With the room it served 48% in the first minute, and about 60% later.

**Runs.** Each ran once, with twenty nodes on three cores. The generators had two cores in place of eight, and those were full too. That lowers every figure, by an unknown amount. I stopped each run before its backlog had drained.

| code | limit | mean after the repair | slowest 10 s | waiting at the end |
| --- | --- | --- | --- | --- |
| 85b856e0 | 167 | 69, or 42%, over 180 s | 2% | 26,800 |
| a device keeps to three fronts, and rests | 159 | 79, or 50%, over 107 s | not judged | 18,200 |
| that, and a strained front greets only as many as it can serve | 166 | 137, or 83%, over 180 s | 42% | 15,700 |

The first two were profiled for a few seconds, on the same cores. **The last still fails the judge, which wants 80% in every 10 s.**

**My wrong guess** was that repeated handshakes after evictions were the whole cause. During the outage, handshakes took only 13% of the issuers' time, and most of the rest was plain requests. After it, handshakes took 27% and the collector 28%.

**The device.** A majority of the fronts includes an honest one. So a round now ends when a majority say `shut`, and the page returns to the same ones. A device stands in the lines of only a majority, and stays away from a line that has not called it for as long as it has been queued, up to a minute.
In ten minutes that is about 33 requests to three fronts, in place of 369 to five. Two liars still cost 9 s, and a rest fits within `ReturnTime`, so the waits at the close are unchanged. A member whose turn comes during a rest is served up to a minute later.
The Go client still asks every front for news in an outage, since it takes a majority's word on that.

**The front.** That alone gained little. The histories showed why: a claim took 2.0 to 2.5 s, while a ballot took 0.7. The issuers had 1.2 of the three cores, and spent them on greeting newcomers. A window settles at 16 / (*L* − 1) claims a second if each takes *L* seconds, so five fronts served about 80.
Now a front whose handshakes have had to wait holds them back while a window's worth of members is in its room. Claims fell to 1.0 to 1.5 s at first. In the dips they and the ballots both took over 2 s, and the generators ran up to 8 s late.
The price is that the rest of such a crowd waits for the page, with no message. The holding itself keeps the front strained, so it lasts until that crowd has gone. A front that never falls behind still takes 4,096.

**Not built.**

| idea | why not |
| --- | --- |
| only one front for the first minute | The last call allows two liars 9 s, so a device must reach a third front by then. It could do without that only if a front could prove an outage, or if it trusted a clock. |
| hold `ready` during an outage | The device would still need three fronts. It would save requests, and the nodes are still fully busy during the outage. |
| a larger least window | On paper, a small node's claims would then take over 2 s, and be sent twice. |
| a bound on connections that follows the machine's memory, and spares those who wait | In the second run a front had 6,600 to 7,700 open files and 700 MB. More would give the collector more to scan. Beyond about 12,000 waiting devices on five fronts, resting ones still lose their connections. |

With both changes, the judge's `last-outage` held. Its `backlog-drain` failed on the same five cores, at 0a71bdc9. It served 162 a second of a limit of 217, or 75%, and 24% in the slowest 10 s. So the backlog stayed near 10,000 while voters kept coming. The generators were full throughout, and up to 9 s late.
