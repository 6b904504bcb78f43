# What a voter costs, and machines of two cores

## The problem

In the first release a voter cost 1,410 µs at the issuers and 690 µs at intake. The aim was 1,100 µs for both together, and 3,000 voters a second on machines of two cores
with a new TLS connection for each request. The current figures are in [Performance](../../docs/performance.md#a-voters-wait).

## What lowered the cost

These were built together, and have no separate measurements on separate machines.

- A voter asks one issuer, who gathers the other shares in batches. That saves two requests, and two TLS handshakes.
- An intake node skips its own check while forgeries are rare, since every replica checks every ballot anyway.
- Replicas apply entries every 25 ms, and nodes submit them every 20 ms, so the fixed costs of a batch are paid less often.

On 8 cores at 3,000 voters a second the cost is still about 1,150 µs. An issuer is then 94% idle. Its batches are small, so a signature costs 77 µs where it costs 48 at the
highest rate, and a tenth of its time goes to waking threads. One run with `GOMAXPROCS=2` on those machines cost 1,037 µs, against 1,077 to 1,223. Changing that setting
with the load was not built: it would save only time that an idle machine has to spare, and would meet a sudden rush with two cores.

## A dead node's neighbour

The first run with deaths had a p99 of 2,406 ms after the busiest intake node was killed. Every client fell back on the next node in its list, so that node got 85% of the ballots.
With the other nodes in a random order, four runs gave 644, 756, 1,521 and 790 ms. The page had the same fault, and so had the nodes when they chose a replica.

## New TLS connections

The very first run had a p99 of 792 ms. Its 50 repeating voters opened up to 100,000 connections in 30 s, beside the 180,000 of all other voters. That is a flood of handshakes,
and I had put it there by shortening a workload of 230 s. The later runs have one such voter for every 6 s, which is near that workload's share.

A handshake takes 60% of an intake node's time. Its hybrid post-quantum key exchange is two thirds of that. It was kept, because it protects the link between a member's address
and their ballot. Session tickets would save handshakes, but would let a server tie two connections to one voter.

The kernel and the network's tunnel took as much time as the process, so packets matter. Sending a receipt in one TLS record, and delaying the first acknowledgement, took a ballot's
connection from 15.3 packets to 13.3. The socket option first did nothing, because `listen` resets it, and then failed, because Go opens listeners with multipath TCP.

| build, with `intake_zipf` 1.2 | p99 in ms, in the order of the runs |
| --- | --- |
| before the change | 195, 189, 209, 479, 262, 255, 426, 281, 273 |
| with fewer packets | 366, 991, 254, 198 |

The gain is smaller than the noise. Other work shared the hosts, and in the later runs every process needed about 15% more time, the generators included. The host then held back up
to 0.4 of a core from the busiest machines. I guessed that uneven traffic was the whole cause, but even traffic also gave 297 ms once.

## Shorter batches

The other way to meet 250 ms is to start lower. This build submitted every 10 ms, proposed every 5, applied every 20, and checked at intake every 15. The two builds ran in turn, with even traffic.

| | median | p99 | µs a voter at issuers and intake |
| --- | --- | --- | --- |
| kept | 148, 147, 150 | 202, 204, 198 | 1,619, 1,654, 1,671 |
| shorter batches | 123, 121, 125 | 173, 181, 190 | 1,770, 1,804, 1,729 |

That is 25 ms less for 7% more processor time. Nobody notices 25 ms, and the slow runs were those in which a machine ran out of processor time, so the longer batches stayed.

## Two runs that misled

With every voter a new device, the wait rose to a minute after 9 s. The generators were starting voters 7 s late, which pointed at their supply of local ports. With more ports, and
`tcp_tw_reuse` on, the p99 was 184 ms.

One early run without TLS had a p99 of 1,030 ms, from two stalls of a second. In the first, three replicas did not hear the leader for half a second. The cause was not found.
