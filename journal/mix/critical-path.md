# The critical path of the mix

On separate machines the fourth release took 75 to 90 s from the close to a verified result at 6 million ballots. A hop took 7.4 s where its bytes need 3.1, and the
last completion was 16 to 28 s from the result. This entry is about the order and the waiting. The cost of the arithmetic has entries of its own.

## Instruments

Only [one section](#on-separate-machines) has figures from separate machines. The rest are from four cores of a busy one.

| name | what it is | what it lacks |
| --- | --- | --- |
| the bed | A whole rehearsal of 400,000 ballots. Three mixers have a core and 125 Mbit/s each, which is the ratio of eight cores to 1 Gbit/s. The one replica and the checker share a core. | Four mixers, distance, and nested loops. A list has only 26 chunks. |
| four hosts | The relay alone, over TCP with BBR. Three lists of 150 MiB pass along four hosts, each with 1 Gbit/s and one core that is kept full. | Distance, since the kernel had no delay to offer. |
| the model | The real relay among 13 nodes at 6 million, on the tests' simulated links, with modelled processors. An entry is eleven small messages in a row through the links' queues. | TCP. Its queues never drop, so it is the worst case for them. |

The model's chunks are 32 times smaller, and its links that much slower. **Every other size in the relay must shrink too.** Without that, peers seemed slow, and a hop at 200 Mbit/s took 22 s and not 17.

A rehearsal now writes `mix.txt`, with every node's notes in one order and each node's load in each second. The findings on the bed were read from it.

## A hop is bound by its cores

On the bed the first mixer, which fetches nothing, shuffled in 1.9 s. The others took 2.8 and 3.0 s, where the wire needs 1.6, and their cores were full throughout. A profile of a later run gave 80% to the shuffle,
7% to the relay, and 4% to square roots of the very chunks that the shuffle decoded again. The shuffle now shares those roots, so what arrives before the attempt is logged is already decoded.

So whatever delays the start of the shuffle adds to the hop. Above all that is the attempt's way into the log.

| change | gain by itself |
| --- | --- |
| The input is fetched while the attempt is being logged. | Up to one entry's time in each hop that the wire bounds. It was not timed alone. |
| A spare thread waits on the network, and nested loops take on no helpers in a crowd. | See the next table. On four hosts, three hops took 4.3 to 4.6 s, not 4.8 to 5.1, and a request's median was about 20 ms, not 41. |
| A wide link keeps a queue of about 60 ms, not 200. | In the model an entry takes 0.7 s in the thick of the mix, not 1.7. See below. |
| Each peer's wanted chunks are in a heap. | With seven lists of 60 million wanted, a pass of the scheduler takes 4 µs, not 1,006 (`BenchmarkPass`). |

The wait for an answer from a process whose four cores are full, in ms, twice each (`BenchmarkAnswer`):

| design | median | p99 |
| --- | --- | --- |
| the fourth release | 7.7, 6.3 | 25, 23 |
| only the limit on helpers | 8.0, 7.9 | 24, 22 |
| only more threads | 1.9, 0.9 | 10, 10 |
| both (chosen) | 0.2, 0.2 | 10, 8 |

**A wrong guess.** I expected the hundreds of goroutines to be the cause, and the limit alone to cure it. The cause is that Go looks at the network only every 10 ms while all its threads are busy.

**Not built.** A mixer could shuffle in memory while its attempt is on its way, and release nothing until it is logged. That would hide the entry altogether. But a stored step or column of a seed that the log never
takes would then exist, and a restart that lags could overwrite the steps of the attempt that it did take. Short queues get most of the gain, and leave the rule alone.

## Short queues

A node kept in flight what its link carries in 200 ms. An entry crosses links about a dozen times, so it could wait for seconds. Seconds in the model, one run each, with the time of an entry in the thick of the mix:

| design | 1 Gbit/s | an entry | 200 Mbit/s and 40 ms | an entry |
| --- | --- | --- | --- | --- |
| 200 ms, and 0.7 bytes relayed for each byte of a hop | 44.1 | 0.6 to 2.8 | 160.7 | 1.9 to 3.5 |
| 200 ms, and 0.92 | 44.4 | 0.3 to 2.2 | 160.4 | 1.6 to 4.7 |
| 80 ms | 42.4 | 0.6 to 1.4 | 159.1 | 0.6 to 1.3 |
| 40 ms | 40.4 | 0.4 to 0.7 | 171.6 | 0.5 to 0.7 |
| a target that falls from a window of 1 MiB on | 40.9 | 0.2 to 1.0 | 164.8 | 0.5 to 0.7 |
| the same, with pieces of a twelfth of the window | 41.0 | 0.3 to 0.9 | 162.8 | 0.5 to 0.7 |
| from 2 MiB on, 0.92, and rare chunks before begun ones (chosen, with 0.9) | 40.5 | 0.2 to 0.9 | 157.9 | 0.5 to 1.0 |
| the same, with the small pieces | 40.6 | 0.2 to 1.0 | 156.6 | 0.6 to 1.1 |

A fixed short target starves a slower link, and would collapse if a busy machine added delay of its own. So the target falls as the window grows, and rises again as it shrinks. Links under about 80 Mbit/s are as before.
The small pieces (`a313ede8`) gained under 1% for four times the requests, and were removed in `04432a9a`.

**On four hosts the short queue changed next to nothing.** Three hops took 4.3 to 4.4 s against 4.3 to 4.6, and a request's 90th percentile was 37 to 54 ms against 43 to 63. BBR already keeps such a queue short.
The change stays, since it cost nothing there, and other senders and tunnels do fill their buffers. Pacing at the sender was not built: it needs the link's rate, and does nothing for a downlink that many peers fill.

**145 s at 200 Mbit/s is out of this relay's reach.** Hops now run at the wire's speed, and the last list exists at 99 s. But twelve uplinks must carry 118 s of lists and proofs each. They are about 60% used during the first hop, and 90% after it,
so every list is everywhere at 144 s. The shares and slices then take 11 s. Only more uplinks, fewer bytes or an earlier start can help.

## Why one mixer's shares came last

On the bed it was the last mixer in every run, by 0.8 to 2.4 s, which stands for up to 4.5 s at 6 million. While it shuffles and proves, the others check the links before its own, and decrypt its list ahead. It can begin
neither until its proof is done. With seven mixers it has four lists left to weigh, and a slow machine doubles the gap. The logs of the run with 10 s were not at hand, so this is the likely cause there, and not a shown one.

That mixer's core was full from its turn to its shares, so no order of its work can help. On the bed its proof took 7 to 10 µs a ballot, its checks 8 to 9, and its shares 4 to 6. After that come 0.7 µs for the slices' proof,
and about 2 for a replica's fold and count. It could skip the check of its own link, and does not, since nothing may be decrypted that the mixer has not checked.

## On separate machines

One run of `44750880`, at 6 million ballots with 8 vCPUs and 1 Gbit/s, took 65.4 s. Its timeline shows that the waiting is gone, and that the processors are the limit.

- An attempt was on the record after 0.03 to 0.11 s, and most inputs came at about 120 MiB/s. Yet a hop took 5.3 to 6.8 s, against the first mixer's 3.3.
- The last completion came at 47.5 s, and the last shares at 62.7. They were the sixth mixer's, 2.5 s after any other's and 8.6 after the first. It had one of the slowest machines, and six lists to weigh after its proof. Its cores were full
  from its turn on. It could not have weighed them sooner, since a list waits for the next link's proof, and a proof took up to 10 s.
- From the last shares to the verdict took 2.7 s.

Scaled by each machine's time for its proof, a hop took about 1.6 s more than its shuffle. By the load of idle nodes, about half of that went to passing the input on to twelve others. So a mixer whose shuffle does not wait for its input now serves
only urgent requests, and one that proves leaves common chunks to its peers (`relay/occupied.go`). On a narrower link the shuffle waits, and the mixer relays as before. **The gain of about 4 s is an estimate from that timeline.**

## A restart

On the bed the last mixer was killed at 85% of its shuffle, in one run. It had resumed its attempt 0.08 s later, and made 3 of its 26 steps. Its hop took 3.3 s, where a run without the fault took 2.3, and the verdict came after
18.9 s, against 17.7. That stands for about 2.3 s at 6 million, so nothing was changed.

## Limits that are gone

- A node remembered at most 262,144 chunks of a peer's feed. The bound now grows at the close with the size of the lists, and what did not fit is read again.
- A mixer's status had to fit in 4 MiB, with all its loans. It now comes in pages.
