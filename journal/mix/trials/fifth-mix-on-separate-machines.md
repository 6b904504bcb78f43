# The fifth release's board and mix on separate machines

**Six million ballots took 65 and 70 s from the close to a verified result, against a goal of 35.** The mixers' processors are still the limit. Hops by halves gained nothing, and were removed. [Later runs](the-mix-beside-the-fourth.md) go on from here.

## The question

On one machine, thirteen checkers of the mix share 32 cores and have no link between them, so a run there shows only processor time. Three things need a machine and a link for each node.

1. Does the mix of 6 million ballots take at most half as long as 3dc2007e's on the same machines, and what is then on its critical path?
2. Do hops by halves gain anything? They are kept only if they do.
3. Does the new board hold 10,000 voters a second for a whole poll, through the loss of a replica?

The smallest set that answers them has 25 machines and 168 cores: 8 cores for each replica, mixer and checker, 4 for each issuer and intake node, and 32 for the voters.
They were virtual, with AVX-512, round trips of 2 ms, and links capped at 1 Gbit/s. Their traffic used some of their cores, and their speeds differed by two fifths. Every run that ended passed its history check.

## The poll

At a965c871, six million members voted on shared connections, at 3,000 a second for 100 s and then at 10,000. The ballot was Harbourline's, of one element. None was left without a receipt, and 5,949,118 ballots were saved.

| one run | p99 wait, in ms |
| --- | --- |
| 10 s at 3,000 a second, and at 10,000 | 253, 454 |
| the whole poll | 549 |
| the 10 s after a replica was killed, and paused, at 3,000 | 242, 447 |
| the same after an issuer was killed, at 10,000 | 454 |
| the same after a replica was wiped, at 10,000 | 606 |

That build's status always named replica 1 as the leader, so the first two faults hit it whether or not it led. The wiped replica fetched 7 million entries and served again in 21 s.
It then checked them on one core for over ten minutes, which 618a3373 mended.

## A voter's wait beside the fourth release's

Each run had 20 s at 3,000 a second, in turn. The tails grew from run to run, so the machines were getting busier.

| build | median, in ms | p99 | all replicas' processor seconds |
| --- | --- | --- | --- |
| 3dc2007e | 188, 209, 193 | 457, 800, 1,036 | 146, 149, 154 |
| 85b856e0 | 200, 245, 218 | 379, 574, 740 | 146, 153, 152 |
| with submissions 5 ms apart, in place of 20 | 202, 204 | 331, 412 | 154, 160 |
| and with views 8 ms apart, a replica's batches 4, and an intake node's checks 5 | 150, 191 | 281, 577 | 206, 200 |

So the goal of half the old p99 is missed, and the median is worse. I expected the three paces to explain most of the wait. They explain a quarter, and shortening them costs the replicas a third more, so neither change was kept.
The next step is to time each stage of one voter's two entries.

## The mix

| links | build | seconds to the last list | to a verified result |
| --- | --- | --- | --- |
| 1 Gbit/s | 44750880 | 39.6 | **65.4** |
| | 85b856e0, whose busy mixers relay less | 41.7 | **69.9** |
| | by halves, on 9a9a784e | 38.6 | 70.3 |
| 200 Mbit/s, 40 ms | 85b856e0 | 130.9 | **189.9** |
| | by halves, on 85b856e0 | 85.3 | 191.1 |

Each is one run. **The first question is not answered, since 3dc2007e did not run at this size.** I started its poll while the last run's coordinator was still up. Some machines refused it, and I noticed only when it was too late to begin again.
On other machines of the same kind, that release took 75.5 and 89.7 s, and 184 s on the narrow links.

- **A mixer spent 47 to 62 µs a ballot,** which is 35 to 46 s of its eight cores. A replica spent 35 to 38, and the checker 31. Mixers peaked at 1.5 to 2.0 GiB.
- **Four fifths of that is arithmetic.** On those cores `hustings bench mix` gave about 4.6 µs to shuffle, 9.3 to prove, 5.5 to check one link alone, and 8.1 to decrypt.
- **A hop took 5.3 to 7.4 s, and its bytes were in after 3.3.** Logging the attempt took at most 0.11 s. The rest is decoding and re-encrypting, on full cores.
- **The tail took 18 s after the last completion.** The last three mixers put their checks off until they have proved, and then have up to six lists to weigh before they decrypt. The slowest machine ends last. All but the first two mixers are mostly idle for the first 11 s.
- **Relaying less did not shorten the hops** in its one run, though it was estimated to save 4 s.

## Why halves did not gain

A seed must hash the name of its whole input, and that name exists only when the predecessor has re-encrypted everything. So halves overlap one mixer's computing with the next one's download, and never with its computing.
At 1 Gbit/s the computing is the hop.

At 200 Mbit/s the last list did come 46 s sooner. But every node must still fetch all seven, and a mixer that gives its link to a hop falls behind on the rest. The last mixer had its proof at 92 s, and its completion was logged at 175 s.
Halves can pay only once the relay keeps every link full: the wire needs 120 s.

[The design](../hops-by-halves.md) is in the commits 84409cef to 1010b665, and 89804453 removes it. [A second reader](halves-second-reading.md) could expose no row through it.

## What is left to try

- Let a mixer weigh each list as it arrives, in its idle first seconds, and not only once both its proofs are in.
- Find why narrow links carry only two thirds of their rate over the whole mix.
- Do fewer operations. Doubling each output would save about 0.9 µs a hop, and changes the format.
