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
