# Hedging without feeding an overload

## The problem

A voter must get past a paused or cut-off node in well under a second, and only a second request can do that. The first
client hedged every request that took three times the usual wait, and shunned a node that lost a race for two seconds.

The first rush, 3,000 voters a second for 20 s with every node on one overloaded machine, ended with nobody lost but a
median wait of 57 s. The generator spent 4.1 ms a voter and held 6.3 GiB. When every node is slow, every call hedges:
five issuers are asked in place of three, and three intake nodes in place of one. Each slow submission to the board also
opened another TLS connection.

## What was tried

| change | outcome |
| --- | --- |
| At most 256 calls of a client hedge at once | Failed alone. In a test where both nodes take 5 s, all 2,560 calls still hedged: a freed place goes to the oldest waiter, which is about to be answered, and frees it again. |
| A hedge that did not help keeps its place for one more delay | 256 of the 2,560 hedge. |
| After its two seconds, a shunned node gets one probe, not all the traffic | A silent node costs the calls of the first delay, and then one call in two seconds. |
| A client has at most 4,096 claims and 4,096 ballots under way | The rest wait in order, without goroutines or streams for their requests. |
| 16 submissions in flight to each replica, not 64 | Under a slow board, batches grow in place of connections. Not measured by itself. |

With all of them, three runs of 10 s at that rate on the saturated machine cost the generator 1.6 to 1.7 ms a voter and at most
0.8 GiB, at median waits from 0.3 to 6 s. The machine's other load differed from run to run, so the waits compare badly. The
cost of a voter no longer grows with the wait, which is what a collapse needs.

Failover did not suffer. At 300 voters a second, in one run, the p99 wait in the 10 s after each fault was:

| node | killed | paused | cut off |
| --- | --- | --- | --- |
| issuer | 88 ms | 300 ms | 293 ms |
| intake node | 89 ms | 306 ms | 316 ms |

## The limit of this

Real voters share no client, so each hedges alone, and none learns from another which node is silent. They pay the 250 ms
for as long as a node is paused, and can at worst triple the load. The servers' own defence is therefore separate: a bound
on entries in progress, an immediate "retry after" past it, one piece of work for all copies of an entry, and one proposal
for all issuers' copies of a claim.

## Real voters, and a gate

With [every voter a new device](new-devices.md), nothing on the servers told begun work from new. Go's scheduler has no priorities, so consensus waited behind every handshake. A lone client now hedges after 1 s,
as the page does, and pauses for up to 4 s between rounds. Longer pauses would shed more, but a voter must come back within the shortest grace period after an outage.

On the server, new connections wait at a gate before their key exchange while the process has goroutines waiting to run. That number needs no setting, and it also rises when another process takes the cores.
Each row offers 6,500 to 8,000 voters a second. The machines held about 4,300 at the time of the first two rows, and 3,100 at that of the last two.

| the gate | served each second | what went wrong |
| --- | --- | --- |
| 8 goroutines a core, and 2,048 waiting handshakes | 2,000 to 7,400 | Pages filled the links. Replicas offered up to 1.7 Gbit/s, lost packets, and stalled consensus. |
| the same, with pages paced to 70% of the link | 2,200 to 5,700; mean 3,400 | Admission came in waves. |
| 2 goroutines a core | 1,200 to 3,800; mean 2,600 | I expected a shorter queue to be steadier. But accepting a connection only to turn it away took the time that was saved. |
| 6 a core, and nothing accepted while 128 wait, so that the kernel ignores the rest (three runs) | about 3,000 for 10 s, then under 1,300 | An ignored voter keeps a socket, and its kernel keeps trying. Each run ended when the generators ran out of files, so they may share the blame. At 1.4 times the capacity this design served all of the capacity. |
| new connections are closed unread while 512 wait (kept) | 2,000 to 3,900; mean 2,900 | Single seconds still dip to two thirds. |

Serving the newest first after 100 ms turned every short stall of a machine into a few waits of 3 s: at 3,500 a second the p99 was 2.2 s. With 400 ms it was 342 ms. Near the capacity, a depth of 6 goroutines a core gave a p99 of 3.8 and 4.1 s
where 8 gave 1.2 s, in three runs in a row, so 8 was kept. Batching 2.5 times less often under strain saved no processor time, and was dropped.

Pacing needs the link's rate, which a replica takes from `--read-rate`. A limit on pages in flight would need no setting, but slow phones would fill it while the link was idle. Pacing handshakes in place of pages
would let a flood of handshakes use up the pages' share. A page that its client does not take is not charged, for the same reason.
