# HTTP/1.1 for devices that make one request at a time

**Problem.** A visit is six requests on two connections, one after another. Go's HTTP/2 server passes each request among three goroutines, and writes every frame apart. To save packets the sockets were corked, so each answer also waited 4 ms.

**Design.** The handshake chooses. A client that offers both versions gets HTTP/1.1, on Go's own server and without a cork. Three kinds of client keep HTTP/2.

| who | why |
| --- | --- |
| Nodes, and programs that offer `hustings-shared` or only HTTP/2 | They would need a connection for each request under way. |
| Members of an election with sheets, a logo or photographs | The page asks for two things at once, and a second handshake would cost what HTTP/1.1 saves. |
| All members of a group that holds a meeting, or such an election | A phone claims while it waits for news, and the handshake does not say which election it is for. |

The gate, the bounds and the waiting room already served HTTP/1.1, so no guard is new. A device that gives a request up closes its connection, which the room notices as it did a reset.
So most real elections, which have a logo, do not gain yet. They would if the page asked for it only after the stamp.

## What it gained

These are cores at 1,000 new devices a second, on one machine of 32. Each row is one run, unless it gives two.

| | replicas | issuers | intake nodes | mixers | all | median wait, ms |
| --- | --: | --: | --: | --: | --: | --: |
| 6a4adab5, twice | 2.96 | 4.02 | 1.64 | 1.04 | 9.67, 9.65 | 171, 171 |
| before this change | 2.29 | 3.88 | 1.43 | 0.99 | 8.59 | 188 |
| HTTP/1.1 | 2.33 | 3.32 | 1.18 | 1.09 | 7.91 | 189 |
| and no cork, twice | 2.34 | 3.38 | 1.14 | 1.05 | 7.91, 7.88 | 161, 159 |
| and [two threads](threads-follow-the-load.md) | 2.03 | 2.89 | 0.87 | 0.98 | 6.77 | 161 |

With the threads following the load, a second sitting gave 7.1, 8.0, 7.8 and 7.3 ms against 12.0 and 10.1 for 6a4adab5. The host was busy for all but the last of each, and the last three had [trial beats](../board/one-author-a-round.md#a-longer-beat-on-a-busy-board).
In those two, 6a4adab5 had a p99 of 1.6 s at 2,500 a second, and the new code 2.7 s at 3,500, where the generated devices take ten cores. So neither half the cost nor twice the rate is reached.

A third run of 6a4adab5 in the first sitting, on a busy host, took 12.5. The generated devices offer both versions, as browsers do, and their own cost hardly changed.

## Where the time goes

This is `perf` on four cores, at 450 new devices a second with two threads and a beat of 100 ms, in microseconds for each device. There were three issuers, and one intake node.

| cause | issuers | intake node |
| --- | --: | --: |
| the TLS handshake, over half of it X25519 and ML-KEM | 555 | 445 |
| HTTP, and encrypting the page | 585 | 85 |
| the kernel's TCP | 160 | 25 |
| three shares, with the checks before them | 345 | |
| Go's scheduler | 245 | 40 |
| the log, the stamp and other signatures | 145 | 25 |
| stacks, page faults and the collector | 115 | 40 |
| all, with the rest | 2,230 | 730 |

No row is waste that one change would remove. The two handshakes alone are a fifth of the goal of half, and rounds and checks at the replicas and mixers are three fifths of it.

## A hundred thousand connections

An intake node counts 44 KiB for a connection with a request, within a thirty-second of its machine, which it may share. On 8 GiB that is 8,192 connections. A larger default would let a flood take the memory of the node's neighbours.
So the operator says that the memory is the node's own, by Go's usual `GOMEMLIMIT`, and 7 GiB then give 100,000. That also bounds the garbage, which was most of what a connection took.

A limit of 20,000 open files held `BenchmarkWaiting` to 14,000 connections, so the limit was scaled to 1,004 MiB. The process peaked at 55 KiB for each, which would be 5.2 GiB for 100,000. **The full number was not run.**

Requests with long heads hold far more than they are counted at, which a thirty-second could bear and three fifths cannot. So the bound also follows the live memory. With heads and bodies of 15 kB each, the process peaked at 980 MiB.

## Behind a group's server

Each phone's long poll used to be passed on by itself, at the price of a second connection and its goroutines in both processes. The server now asks once for all who wait for the same news.
At first they were all answered when the shared question timed out, which put the whole hall in step. Each now waits out its own time.
The question ends when its last device leaves. If it outlived them, a flood could ask and leave, and hold files that nothing counts.

## Not built

| option | why not |
| --- | --- |
| A loop of our own in place of Go's server | It would save about 190 µs more of a visit, and need its own guards. |
| Square roots that travel with entries | The check of entries is about a quarter of the whole, and they would cut a third of that in large batches, and less in small ones. They change the bytes of claims and ballots, or need a second channel beside the log, and the page has no room to compute them. |
| Telling browsers from programs by their handshakes | That is a guess which some browser will break. A program can say what it wants. |
| A timer slack of 2 ms at all times | It saved 6% with three threads, but would slow the gate's ticks. A steady load now gets 1.2 ms. |
| A beat of 100 ms at all times | It saved 11% at 1,000 a second, and added 40 ms to the wait, on cores that were spare. |
