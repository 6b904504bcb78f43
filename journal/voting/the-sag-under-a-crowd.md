# The sag under a crowd: ours at the close, and the host's in the rest

For three releases, service sagged under a standing crowd, and nobody knew whose fault that was. There were three separate things.

## Method

The judge now samples the speed of the very cores that set the limit, five times a second, as signatures in a millisecond of a thread's own time. It had taken one sample in 5 s, on any core.
A quiet machine of 32 virtual cores ran `tenfold`, `tenfold-issuers` and four copies of `crowded-close` side by side, each cut off after 112 s. It did so three times before the changes below and three times after, in turn. No run reached a verdict.

## Ten times the limit: mostly the host

These are the five-second windows from 10 s after the crowd began until it stopped coming. A share is of the limit that the run had measured. *At equal speed* divides it by the cores' speed, relative to their speed at that measurement.

| scenario | limits | served: mean, least | speed: mean, least | at equal speed: mean, least |
| --- | --- | --- | --- | --- |
| `tenfold-issuers`, before | 220 to 253 | 91%, 80% | 96%, 93% | 94%, 86% |
| `tenfold-issuers`, after | 252 to 267 | 98%, 83% | 98%, 83% | 100%, 89% |
| `tenfold`, before | 102 to 180 | 98%, 78% | 91%, 81% | 107%, 96% |
| `tenfold`, after | 174 to 201 | 95%, 82% | 88%, 77% | 108%, 93% |

The cores ran up to 23% slower under the crowd, while the generators filled the cores beside them. With that taken out, the mean is near the limit, and the changes below make no difference to it.
The judge's own slowest 10 s, which may begin at any moment, were 71% to 100% of the limit. So 90% in every 10 s is not shown, and a few windows of `tenfold-issuers` fall just below it even at equal speed.

## A proxy's connection stayed crowded: ours

A connection with over 16 open requests is *crowded*, and [passes the gate](floods.md#two-cores-again) while the processors have a queue. Both its reads and its requests waited there, and waiting requests counted as open.
So one burst, such as the answers to a batch, made a proxy's or a shared client's connection crowded for good. The gate lets one through for each tick, and a starved process ticks rarely. Stamps, which need nothing but a signature, took 3 to 9 s, and most requests were given up before their turn.

| option | outcome |
| --- | --- |
| No connection is ever crowded | In one run, 44 to 65 voters a second where an earlier one had 5 to 49. But nothing would pace a flood of stalled requests. |
| That, with 64 spare places for claims in place of 16 | No better: ballots were crowded out, and failed. |
| Few streams on a connection, in place of the whole mechanism | Not built. Every proxy and shared client would need hundreds of connections. |
| Only reads wait | Chosen. A request that has been read has its goroutine already, so holding it saved little. Connections without TLS were always treated so. A stamp's p90 fell from a median of 4.7 s to 1.8 s, and `crowd-out` held before and after, on four cores. |

## Latecomers took the board: ours

From the cutoff, every newcomer asked all five issuers for a stamp, and then for the replicas' signed words on the poll, in every round. If a front was slow, they asked the replicas themselves. Each refused claim also asked a replica for the last call.
Ballots then failed at the board for lack of time.

A majority's `too-late` now ends a round, on the page too, since three include an honest issuer. The Go client then reads the news from one of those fronts' memory, and asks nobody for a proof that it already has.

These are voters a second in `crowded-close`, as medians of twelve runs. The two changes were measured together, and with a choice of the least busy issuers for shares, which was not kept.

| | the 30 s before the cutoff | the 30 s after it |
| --- | --- | --- |
| before | 28 | 7 |
| after | 41 | 20 |

So service still halved there. Two more things were tried, in pairs of runs side by side on one noisy machine.

- With 48 spare places for claims in place of 16, more ballots failed, and the sag stayed. It was not kept.
- A record of every read showed that the first fix had left a way back to the replicas' words: a front that is behind refuses `ready`. That began just as the board slowed, and service fell from about 45 a second to 11 and then 0, for 8 s each.
  The run beside it asked for no words, and went from 58 to between 39 and 61. A latecomer now falls back on one front's list, as the page always did.


Two runs with that change had no dip at the cutoff. But both fell to under half between 56 and 72 s, around the closing time itself, and the poll was extended.
From then on each claim carries its stamp, which every replica and mixer checks, and the machine was busy with other work. I did not tell the two apart, so the known issue stays.

What is left is a slow swing. An issuer works on 16 more claims than it answers in a second, so five serve 80 / (*L* − 1) a second if a claim takes *L* seconds. On one core *L* is 4 to 8, and those who are refused keep it there.

`crowded-close` held in its one whole run, before the last change, with the last call 22 s after the closing time.

## The sag at the cutoff, again

Four runs of `crowded-close`, two of each build, were cut off after 108 s. These are ballots a second, in the 30 s before the cutoff and the 30 s after it.

| | before | after |
| --- | --: | --: |
| with HTTP/1.1 for devices, and threads that follow the load | 91, 107 | 63, 40 |
| and latecomers' refusals left out of the window | 127, 130 | 46, 86 |

The run that gave 130 opened late, so that figure covers 18 s.

A latecomer's claim is refused at once, and counted as service. A hundred of them took a window from 18 to 218, and the usual time of a claim to nothing, at which pages send theirs twice. That is mended, but **the sag is not.**

In a profile of the first run, no role's share of the one core moved by more than a tenth across the cutoff. Stamps on claims took 5% of it. But the issuers refused up to 390 stamps and 170 claims a second, where they had given 90 stamps.
Claims then took 6 to 9 s, and about as many were given up as were answered. My guess is that the work on those is what is lost. I did not show it.

## Two failures, seen from inside

`backlog-drain` and `tenfold-issuers` [still broke D52](../testing/trials/judging-meetings-and-the-new-path.md#on-a-quiet-machine) with nothing else on the machine. So I sampled the nodes' cores with `perf` through whole runs, and set each second beside the members' history and the judge's probe of the disk.
The runs had eleven cores of their own, while other work had the rest of the machine and shared its disk. Each was stopped once it had checked its service, so none has a whole verdict. This is every run.

| scenario | limit | core speed then | speed under the crowd | slowest 10 s | drained after |
| --- | --: | --: | --- | --: | --- |
| `backlog-drain` | 496 | 41 | 38 to 43 | 105% | 118 s |
| `backlog-drain` | 587 | 43 | 30 to 43 | **31%** | **not in 180 s** |
| `tenfold-issuers` | 348 | 30 | 28 to 37 | 91% | |
| `tenfold-issuers` | 400 | 37 | 29 to 39 | 99% | |
| `tenfold-issuers` | 453 | 39 | 39 to 43 | 109% | |
| `tenfold-issuers` | 453 | 42 | 33 to 40 | **62%** | |

These are cores, in the `backlog-drain` that failed.

| | at the limit | in the dip | the last 65 s, with 27,000 waiting |
| --- | --: | --: | --: |
| issuers | 1.01 | 0.62 | 1.04 |
| of that, handshakes | 0.22 | 0.08 | 0.21 |
| of that, the collector | 0.01 | 0.04 | 0.04 |
| of that, the gate | 0.03 | 0.03 | 0.03 |
| intake nodes | 0.37 | 0.26 | 0.36 |
| replicas | 0.88 | 0.49 | 0.88 |
| mixers | 0.63 | 0.37 | 0.70 |
| idle | 0.10 | 1.22 | 0 |

A standing crowd thus takes about a hundredth of the three cores for the collector, and no more handshakes. Three things did lower the service, and I changed no code for any.

1. **The cores' speed.** Outside its dip, that run served 81% of its limit, on cores that had 85% of their earlier speed. That is 96% at equal speed, where the run that drained had 112%. A drain needs 100%, so cores that are a tenth slower than at the measurement can fail it.
2. **The disk.** For the 20 s of the dip, the probe's sync took 50 to 200 ms in place of 1. Ballots took 1 to 3 s, the fronts admitted fewer as they are meant to, and two fifths of the cores were idle. The first `tenfold-issuers` had a dip of 2 s beside a sync of 120 ms.
   All the nodes share that one disk. Most of those syncs were under the 0.2 s from which the judge calls a disk slow.
3. **The generators.** In the last 5 s of the `tenfold-issuers` that failed, they held 120,000 devices, were 96% busy, and ran 2.7 s late. For 2 s the issuers gave nearly two fifths of their core to handshakes, against a fifth, and gave about 60 stamps a second. The 5 s before that had the run's slowest cores.

**D52's figures stay missed in some runs.** A cheaper vote would not mend that, since the judge's load follows the limit. Admitting more while the disk is slow would fill the idle cores, but ballots would then pass the 2 s at which devices send them twice. I did not try it.
The two earlier failures have no profile, so they may have had another cause. To show 90% in every 10 s would take cores of a steady speed, a disk for each node, and the load on other machines.
