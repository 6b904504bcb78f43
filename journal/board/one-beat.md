# One beat for the board's clients

[HotStuff-2](hotstuff.md) was correct, but cost more than the fourth release's board, and voters waited longer. An entry waited for three paces in a row, none in step with the others.
Now every client sends at the same moments of the wall clock, and one round serves them all. **Cost and waits are below the fourth release's, but the goals of 0.4 and 0.5 of it are missed, and so are 60,000 entries a second at 150 ms.**

"Quiet" below is a machine of 32 vCPUs with AVX2 that held every node and the load. "Busy" is some cores with AVX-512 of a machine that had other work. A figure is one run unless several are given.

## The roofline of a round

| one replica, in one round | before | needed, and now |
| --- | --- | --- |
| statuses to each peer | 8.0 in the simulation | 3.2: two votes, a checkpoint's signature, and a proposal in every fifth |
| batches to each peer | up to 2, each acknowledged | 1, and an acknowledgement for each 8 kB or 250 ms |
| signatures | 17 checked, and 5 more for each certificate that came before its votes | 4 made, 17 checked |
| syncs | 3 of votes and 1 of the log, all with metadata | the same, but only the log's has metadata |
| checks | 2 to 5 | 2: its own batch, and the others' together |

A checkpoint also costs each client four signature checks, and each issuer a tile, a sync and two requests for shares.
On an idle core with AVX2, *n* ballots cost about 3.5 ms and 38 µs each. Claims cost 57 µs each up to 80, and beyond that 2.5 ms and 13 µs each. The fixed parts are mostly tests for membership of G1. A pairing is only 0.7 ms.
On the quiet machine a round costs a replica 26 ms at 1,000 voters a second, and 32 ms at 3,000. By those figures about half is checks. The rest is spread over some forty wakings, and on the busy machine Go's scheduler alone is a quarter of the profile.

## What each change gained

| change | by itself |
| --- | --- |
| A status waits until it has a signature to give, a signature is checked once, and batches share an acknowledgement (df896b26) | At 300 voters a second on six busy cores, the replicas fell from 11.5 to 10.2 ms a voter, with the set-up, and the median wait from 199 to 138 ms. |
| Zeros are written ahead of the votes, and files get `fdatasync` (a3559835) | A sync of 2 kB took 97 µs in place of 253, and 36 µs of processor time in place of 119. |
| The beat (5927a98d) | 10.2 fell to 9.5 ms a voter. The median wait rose to 181 ms. |
| A leader waits up to 15 ms for each replica's batch (14f85d5b) | At 20 beats a second on the quiet machine, 29 views fell to 24. |
| A block is checked in one pass during its votes, beside the block before it (bc0188e2, 36b9ab14) | The median at 30,000 entries a second fell from 188 to 124 ms, with the first and the rows above. With the second it is 105 ms at 40,000. |
| Whoever follows the log checks batches of 1,000, in place of 200 (36b9ab14) | The mixers fell from 1.29 to 1.02 ms a voter on the quiet machine. |
| Periodic jobs keep to the wall clock too, and so share their wakings (af669fda) | Five idle replicas fell from 0.70 to 0.56 cores, and from 1.61 to 1.41 at 80 voters a second. |

## Against the fourth release

The two ran in turn on the quiet machine, for 12 s each, with `docs/workloads/cost.json`. The new figures include that day's work on issuers and devices. Processor time includes the set-up. The host was busy in the first old run.

| | 3dc2007e | cba49d43 |
| --- | --- | --- |
| 1,000 new devices a second: ms a voter, all nodes | 16.7, 17.1, 17.2 | 11.1, 11.3, 11.1 |
| the replicas alone, which no longer serve the page | 7.9, 8.1, 8.1 | 3.7, 3.8, 3.7 |
| median wait, ms | 397, 248, 230 | 181, 182, 181 |
| 3,000 a second on shared connections: ms a voter | 6.3, 6.0, 5.8 | 5.2, 5.2, 5.1 |
| median wait, ms | 245, 203, 196 | 145, 145, 141 |
| p99, ms | 623, 285, 275 | 215, 210, 206 |

At 3,000 a second, an entry waits 13 ms for the beat, and 35 to 40 for the board. Of those, the slowest author's check takes about 10, and the others' check of the block 10.

At 400 voters a second on three full cores, in turn, the median wait was 1.2, 0.6 and 0.9 s, against 1.7, 1.9 and 2.7 s at 3dc2007e. The longest waits in the judge's `cheats` and `pair-kill` are now 3.4 and 3.3 s.

Two things are still worse. At 80 voters a second the median wait is 140 ms against 101, which is the price of the beat. And the set-up on one core took 7.0 s against 5.1.

`BenchmarkEntries` held 40,000 entries a second at a p99 of 200 ms. At 60,000 it gave 51,000 with the last waits, at a p99 of 1.0 s. An entry costs each replica about 90 µs there, so five need 27 of the 32 cores, beside the load.
A last sitting, at d1b5609b on a host that was short of cores, was worse: a p99 of 222 ms at 30,000, and only 37,800 a second of 60,000 offered for 10 s. I did not find out whether the host or the newer beat did that.

## What failed, or was not built

- **Waiting for the authors of the last block.** After one late batch, the next leader waited only for that author, and so split the next beat. It now waits for all.
- **A beat chosen from a client's own queue.** One busy intake node then doubled everyone's views. The log's growth is the same for all clients.
- **The lateness of a client's timer, as the sign of full cores** (5927a98d, removed in cba49d43). It gained nothing, since the kernel wakes a sleeper promptly. The time of the board's answers gains a little:
  on three cores p99 was 1.0, 3.3 and 0.9 s, against 1.5 and 1.4. Clients still differ in their beats, so the views hardly fall.
- **No samples for an author who has not forged.** A liar's first batches were then checked whole, twice, and a test caught that only now and then. One entry of each large batch is now tried first.
- **`fdatasync` for folders.** A reader saw that before Linux 6.4 it need not cover a rename. No test here could have shown that.
- **A timer slack of 1 ms, or three threads,** saved 6% and about 10%. The first needs the program to start itself again, and the second raised the median wait by 30 ms.
- **Sending a batch before its author has checked it** would save about 12 ms an entry. But at 3,000 voters a second the workload puts a forgery into every fourth round. A batch would have to survive a few, and all five replicas would search for each. That is a new rule, and I did not build it.

## A refill

`BenchmarkRefill` in `board/ledger` fetched, stored and applied 4 million entries at 750,000 a second on six busy cores, which also served them. That is 1.3 Gbit/s.
On the quiet machine, 30 million entries and a roll of 60 million took 41 s. Neither run had a network, or checked the proofs.
Sixteen ranges in flight would allow only 180 Mbit/s over a round trip of 40 ms, so their number now grows to 128 while each takes under 100 ms.

The later check of the proofs used to fill every core in bursts, and kept to three quarters only on average. It now runs in waves on the spare cores alone, and a roll's keys take a third of the cores.
It checked 300,000 production entries in 2.2 s on six cores. At 3,000 voters a second, a replica was wiped when the log had 180,000 entries, and p99 of the next 10 s was 460 ms.

## The two sightings

A mixer whose disk hangs now says after 5 s that it cannot vote.

I could not repeat the p99 of 2.5 s beside a paused replica. Two pauses at 3,000 voters a second on the quiet machine gave 390 and 294 ms.
My guess is that a client asks another replica after three times its usual wait, up to 1 s, and that on a loaded machine a claim, the issuer's read and a ballot each paid that.
