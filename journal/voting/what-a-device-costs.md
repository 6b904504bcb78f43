# What a new device costs, and what is left

**Problem.** At 1,000 a second, a new device cost the nodes 0.80 of what it did in the fourth release, or 187 X25519 exchanges (X). The goal was 0.4.

## The roofline

The arithmetic alone is 25 X. A profile at 400 a second, on six busy cores with X at 50 µs, gave 228 X:

| work | X a voter | what it follows |
| --- | --- | --- |
| the replicas' rounds: votes, syncs, streams and small batches | 99 | the number of rounds |
| two TLS handshakes | 18 | devices |
| Go's HTTP/2 server, and the kernel beneath it | 39 | devices |
| waking threads, at issuers and intake nodes | 14 | how idle they are |
| signing, and the issuers' and intake nodes' own batches | 27 | mostly rounds |
| the intake nodes' own check | 5 | forgeries |
| seven mixers, who check every entry | 21 | entries |

With Go's server and seven mixers, the rows that follow devices and entries make about 80 X, before the replicas' and issuers' 9. So 70 X is out of reach, and 0.4, which is 93 X, would leave nothing for the rounds.

## The changes

| change | gain by itself |
| --- | --- |
| [One beat](../board/one-beat.md) for all the board's clients | see there |
| Tables for the dozen Ed25519 keys that sign every round | A check takes 19 to 26 µs, in place of 47 to 61. Those checks were 6% of everything. |
| An intake node bounds the forgeries that it passes on by time | It no longer checks in the usual workload, which took a sixth of its time, and a tenth at 5,000 a second. |
| The pages are compressed when they are built | 1 s at the start of each issuer, front and replica |
| The client searches each note for spoiling lines once, and not once a receipt | That search was 7 to 13% of the load generator. I did not time what is left of it. |
| Signing and unblinding are spread over idle cores, and two paces are gone | Not timed alone. They shorten waits, and cost a little in smaller batches. |

The old bound on forgeries was one in 400 ballots. The workload has one in 670, but a refused ballot goes to all three intake nodes, so each always checked. Now a node may pass on ten a second.

## On one machine of 32 cores

These ran in turn, with AVX2, for 25 s at 1,000 new devices a second. The figures are processor milliseconds a voter, worked out as [before](trials/fifth-release-on-one-machine.md).

| sitting | 3dc2007e | the new code | ratio of medians |
| --- | --- | --- | --- |
| with the beat, and signing in pieces of 128 | 16.9, 16.6, 16.7 | 10.5, 10.2, 10.5 | 0.63 |
| with everything | failed on a busy host, 16.5, 16.4 | 10.8, 10.1, 9.7 | 0.61 |

**The goal is missed.** The middle run of the second sitting took 146 X: 3.0 ms at the replicas, 3.9 at the issuers, 1.6 at the intake nodes and 1.0 at the mixers. So most of the gain is at the replicas.

In the first sitting the machine held 2,000 a second, with a p99 of 412 to 657 ms, at about 120 X a voter. At 3,000 and 4,000 its cores were full, and it served 1,720 to 2,490.

Three runs had ten claim fronts and three ballot fronts behind HAProxy, at 1,200 a second. Each fault lasted 6 s, and each history check passed. These are the p99 of the next 10 s, where the goal is 1 s.

| run | faults |
| --- | --- |
| quiet host | front killed 0.57 s; intake node killed 0.54 s; mixer paused 0.46 s |
| its cores waited 17 s in all for the host's | intake node paused 0.56 s; issuer paused 1.7 s; leader killed 3.5 s |
| they waited 128 s, and the median wait of the whole run was 3.5 s | front paused 6.6 s; issuer killed 13 s; leader paused 13 s |

I did not separate the faults' share in the long waits from the host's.

## Limits at 30,000 a second

| limit | now |
| --- | --- |
| 8,192 connections | Three quarters of the open files, within a thirty-second of the memory. The collector's pace follows the number of goroutines, at an issuer as at a front. |
| a window of 64 KiB between issuers | 1 MiB. Each request there is charged for the body that it may leave unread. I first did that on every listener, which let stalled requests push a voter out six times as fast. |
| the kernel's queue | [It follows the rate.](handshakes-for-nobody.md#at-30000-a-second) |
| one accept loop, and one lock | Kept. At a ballot front with 5,000 a second the loop took an eighth of one core, and the lock did not show. |
| 990 pages a second | Kept. It protects a link whose speed the program cannot know, and `--read-rate` lifts it. |
| unchecked ballots, and the queues | Kept. They already allow 4,096 and 32,768, and such a front had 1,160 under way. |

## Tried or weighed, and not kept

- One thread for each process saved 14% at 200 a second, and doubled the waits. A timer slack of 1 ms saved 5%. Both save only time that was idle anyway.
- HTTP/1.1 at intake nodes would save perhaps 3% of the whole, by the profile. But every program that sends many ballots would need a connection for each one under way.
- The generator still costs 2.3 to 2.6 ms a device. No part of it is over a tenth, apart from its connections.
