# Close to verified at 6 million ballots

The first part is about the first release. [The second release](#the-second-release) follows it.

## Method

One poll of 6 million voters, 5,949,785 of whose ballots count, was saved before its close. Each run closes and mixes a copy
(`hustings rehearse play --from`), with the whole history check. There are 5 replicas, 7 mixers and a checker, each on its
own virtual machine with 8 vCPUs of an AMD Zen 5, capped at 1 Gbit/s each way.

Those vCPUs share cores with other work. With all eight busy, a term of a multi-scalar multiplication takes 1.0 µs, against
0.6 on a quiet core, and the same step differs by up to 40% between machines. Traffic goes through tunnels that take about a
fifth of a machine at full rate. So a difference under about 4 s between two runs means nothing. Each row below is one run;
the timelines come from the mixers' logs and from each machine's CPU and traffic, sampled every second.

## The steps

Seconds after the close:

| change | last attempt begins | last completion | last decryption | verified |
| --- | --- | --- | --- | --- |
| none | 36.9 | 63.1 | 94.0 | 105.4 |
| both directions of a link kept for the hop | 23.9 | 50.0 | 82.5 | 94.4 |
| mixers take square roots ahead; no share is checked twice | 26.0 | 49.6 | 75.9 | 81.6 |
| first list re-encrypted in the poll; hand-on from memory; no roots kept in a hop | 19.0 | 44.5 | 69.4 | 77.5 |
| replicas take roots ahead; the sender does not rest; shared sums | 18.8 | 40.6 | 67.7 | 71.6 |
| the same again | 20.8 | 43.2 | 67.8 | 75.2 |

**The hop.** It took 6.1 to 7.6 s where the wire needs 3.1. The sender's uplink carried nothing else, yet ran at 70 MB/s. The
receiver's uplink was full: it relayed the list to twelve others as it came in, and its own requests and acknowledgements
waited behind that. Now a mixer that takes in or hands on a list starts no other transfer in either direction, and a hop takes
3.2 to 4.2 s.

**A wrong guess about the scheduler.** The sender used to leave its cores idle until the list had gone, since Go polls a busy
network late. With the real cause gone, hops took as long without that rest, with twelve requests in flight for eight. It was
removed in "Start the proof while the list is still being handed on".

**Square roots ahead.** After the hops, the path is the processor of the last three mixers. They idle for 15 to 20 s, since no proof
exists yet, and then prove, check and decrypt without a break. The only work on a list that needs no proof is decoding it, and
the last mixer decoded eleven lists' worth. Decoded points take 128 bytes a ballot for each list, which is 6 GB, and a disk that
changed one would change a verdict. But nearly all of decoding is one square root, which takes 32 bytes and is checked by two
multiplications. So the roots go to a scratch file that nothing trusts.

- The first version also kept the roots of the list being shuffled. That third write of 380 MB made the receiver finish up to
  1.3 s after the wire, and cost 2 s over the cascade. The shuffle now decodes plainly.
- I gave replicas roots only for the shares, supposing that they keep up with the shuffles. They were busy from the first proof to
  the count, and ended 8 s after the last decryption. With the lists' roots too, they end 4 to 7 s after it.

**Batches.** A mixer used to pick its next check when the first proof came, and then pause it for its own work. That proof was checked alone
even if five had come since. It now picks when it is free. And the count checked again every decryption that had already passed.

**The first shuffle** took 3.2 s, all arithmetic. Re-encryption goes by input position, and the first mixer's input grows during
the poll, so it now works chunk by chunk and keeps the rows in place of their factors. The close leaves 0.6 to 1.0 s.

**Karatsuba's sums** of rows were each made from scratch: 160 additions of rows, where 65 do if they are shared.

## What did not help

Cache misses looked like a seventh of the multi-scalar multiplication, as two threads may share a core's cache. On five machines with all
cores busy, ns a term with full scalars:

| digit width | plain | next buckets touched early | all of a vector's buckets touched |
| --- | --- | --- | --- |
| 9 | 1,043–1,148 | 1,107–1,208 | 1,096–1,240 |
| **10** | **1,018–1,118** | 986–1,177 | 985–1,080 |
| 11 | 990–1,259 | 986–1,331 | 980–1,178 |
| 12 | 1,268–1,668 | 1,222–1,576 | 1,122–1,318 |

Nothing changed. Three more ideas were dropped on paper:

- Announcing a proof's first round early would let idle mixers weigh its input. But in a chain that list is also an output, whose
  full scalars absorb the short ones for free.
- Decrypting ahead in memory frees no time on the mixers that are last, and would blur the rule that guards the key.
- The 52-bit multiply-add needs assembly, and the system is written in Go.

## Faults

| fault | verified | what it cost |
| --- | --- | --- |
| mixer 4 killed halfway through its shuffle, and restarted at once | 75.3 s | That hop took 6.3 s. The mixer lost its precomputed factors and its roots, and kept its steps. |
| mixer 3 changes a vote | 110.2 s | The others named it at 35 to 50 s, each after finishing its own proof. Five links were then made again. |

The cheat's links stay in the record, so a replica's disk ended at 1,528 bytes a ballot, against 1,155 without one.

## Where the time goes now

Along the path of the run that took 71.6 s:

| step | seconds | bound by |
| --- | --- | --- |
| the first shuffle, and four hops to mixer 5 | 15.0 | the link: 3.05 s a hop |
| its proof, and its check of that proof | 22.3 | its processor, a quarter of which relays lists |
| its check of the six other links | 21.9 | its processor |
| its decryption | 8.5 | its processor |
| the replicas' check of that, and the count | 3.9 | their processors |

Mixer 5 had the slowest machine, and was last in most runs. Mixer 7 got its list at 22 s and had decrypted by 62 s. The links are idle for
most of the second half, so the aim of 60 s needs faster cores or more of them.

Peak memory was 2.5 GiB for a mixer (2.8 with the cheat), 1.4 for a replica and 1.5 for the checker. The roots are a cost in disk.
Sampled in one run, they took a replica to 1,507 bytes a ballot before the count, which is right at its limit of 1.5 KB, and
added 3.2 GiB to a mixer's 3.8.

Checking the whole record from a folder took 110 s on 8 cores with a cold page cache, 101 s with a warm one, and 698 s on one core, in 1.5 GiB.

## The portable verifier

The target is 0.85 X. Half of the time is square roots, and nearly all the rest is additions to buckets.

One decode took 3.5 to 5.4 µs with the library's root, on four machines. Taking four roots side by side on the library's field gave 4.3 to
5.2, and squaring in four full words 4.2 to 4.4. At a quieter moment, removing the calls from that loop went from 3.4–3.7 to 3.1–3.8.

Working side by side hides latency, but a core that is shared has none to hide. The library's field still checks every root. A
bucket's first term now costs no addition, too. At one million ballots on 8 cores, verifying went from 41.6 µs in one run to 30.7–40.6 in nine.

**That does not bring it clearly under the target on these machines.** Fifteen runs of the final code, at 100,000 to 6 million ballots, gave 0.63 to
1.11 X, with a median of 0.85. Most of the spread is the yardstick. X is the quickest of many short trials, and ran from 36 µs
on a core that was briefly quiet to 57 on one that never was, while each step is an average over seconds. The yardstick was left as it is.
The SIMD verifier took 0.11 to 0.16 X on the same machines.

By count of instructions, moving the buckets to four-word arithmetic would gain another 6%, and affine buckets with shared
inversions 7%. Either would leave little of the portable path on the library, so neither was built.

## The second release

The machines were like those above, but quieter: `4b5525e` took 52.5 to 52.8 s on them, where it had taken 72 to 79.

### Each step's gain

Steps A to E landed together, so their gains are from benchmarks and timelines, not from separate runs at 6 million.

| step | gain | where |
| --- | --- | --- |
| A. keep the decoded points | 0.6 µs a ballot in the proof, and about as much in the mixer's check of its own link | [banded shuffle](../banded-shuffle.md) |
| B. banded proof | 2.0 to 2.5 µs in the proof | the same |
| C. weigh each list once, as its proof arrives | no less work, but it starts at the first proof, and each list gets its own verdict | the same |
| D. no check before release | 3.4 µs off the path from each shuffle to its proof | [proof masks](../proof-masks.md) |
| A, B and D together | a mixer's completion came 10 to 14 s after its input, and now 7 to 8 s | the runs below |
| E. slices | from the last completion to the result took 19 s with C missing too, and now 8 to 9 s | [decryption](../decryption-proof.md) |
| F. relay during a hop | about 3 to 5 s, from one run with less relaying | [relay](../relay.md) |
| AVX2 | mixing takes 0.58 X, not 1.6 X | [AVX2](../avx2.md) |

### The runs

Seconds from the close to the verdict, in the order in which they ran. Each version had its own saved poll of the same workload, with seed 77.

| new code | seconds | `4b5525e` | ratio |
| --- | --- | --- | --- |
| `23f64f9` | 40.0 | | |
| `838629b` | 40.3 | 52.5 | 0.77 |
| `2c30a78`, without AVX-512 | 78.0 | 290.8 | 0.27 |
| `2c30a78` | 44.1 | 52.8 | 0.83 |
| `2c30a78` | 45.7 | 52.8 | 0.87 |
| `915dd2e`, a new poll with seed 101 | 40.2, 39.7 | | |

`2c30a78` had a cap on transfers that cost about 4 s, and was [taken out again](../relay.md#version-2-relaying-during-a-hop). By then the old saved poll was lost, so the final code did not
alternate with the old. In the run without AVX-512, the old code had one mixer at half speed. Its other six had decrypted by 192 s, which would make the ratio about 0.39.

The faults in [Performance](../../testing/trials/figures-before-the-seventh-release.md) ran on `23f64f9`, except the second cheat (`2c30a78`). The smaller polls ran on `838629b`. The cold checks and `bench mix` ran on `2c30a78`, and 15 million on
`6010b51` with a trial change to the relay.

The first cheat took a mixer to 6,143 MiB, one under its limit, because the second shuffle's points were allocated beside the first's garbage. Collecting in between brought that to 5,132.

### The ratio of 0.70 is missed

On these machines it would need 37 s. The old code was bound by processors, so quiet machines helped it most. The new code is bound by links: twelve uplinks must carry 25.5 s of lists and proofs each,
and reach about 85% of that rate. The last list is therefore everywhere at about 30 s. Checking it takes 2 s, decrypting 3 to 4, the slowest mixer 2 more, and the slices' proof and the count 2.
Where processors are the limit, as on one machine, the ratio is [0.37](baseline.md#the-second-release-measured-alternately).

Tried at 6 million, with no gain: proofs of half the size, fewer and more chunks in flight, less relaying, and checking during one's own shuffle. Thought through and not built:

- **Slow machines first.** A mixer at half speed needs about 55 s for its own work, wherever it stands, since every mixer checks and decrypts everything. That was seen twice, at position 2, in trials of other settings (57.3 and 54.9 s).
- **Idle issuers and intake nodes as relays** (step H). Each replica must still download 27 s of data, so it could gain 2 to 3 s at most, for a new duty on public machines.
- **Shared weights** (step G) save processor time, which is not the limit here, and nobody has reviewed them.
- **Sending a list one column at a time** would overlap the hops and end the cascade near 12 s. It moves no fewer bytes, and changes every list's format.
- **Decrypting while the last link is being checked** would gain 2 s, and breaks the rule that a mixer checks the whole chain first.

## The third release

One poll of 6 million (seed 303) was saved under `5cb1a39` and one under the new code, on the same 14 machines, and each was mixed again for every figure. The hosts were busier than for the second release:
`5cb1a39` took 57 to 69 s where it had taken 40. The final code is `c260ca6`. Later commits change little in the mix.

### The runs

Seconds from the close to the verdict, in the order in which they ran.

| network | runs | ratio of medians | aim |
| --- | --- | --- | --- |
| near | old 69.3; then new 48.9, old 62.2, new 45.4, old 57.5, new 46.6 | 0.75; or 0.79 against the two old runs in between | 0.75, and 0.62 |
| distant | old 211.0, old 211.4, new 129.3, old 220.2, new 127.9, new 128.8 | 0.61 | 0.55: **missed** |
| near, mixer 4 on half its cores | old 80.1, new 57.9 | 0.72 | 0.80 |
| near, mixer 4 at 100 Mbit/s | new 191.1, where 307 bytes a ballot need 146; old not run here | 0.49 of the 393 s that `5cb1a39` took on other machines | 0.55; and 1.3 times its bytes, which 1.31 just misses |
| near, mixer 4 cheats | old 83.5, new 78.8 | 0.94 | 1 |

| other measure | old | new | aim |
| --- | --- | --- | --- |
| a mixer's machine after the close: user and kernel seconds | 313 + 87, 298 + 79, 277 + 73 | 234 + 48, 230 + 46, 230 + 45 | 0.75; got 0.73 |
| bytes a ballot into the checker | 564, by count | 307 | 375 |
| a partner killed, seconds more than no fault | | 0.8, 2.2 | 6 |
| a partner wiped | | 11.3, 8.4 | 6: **missed** |
| peak MiB of memory: replica; mixer; checker | 1,350 to 1,417; 4,322 to 4,719; 1,433 to 1,606 | 1,241 to 1,305; 4,651 to 4,833; 1,367 to 1,607 | no worse: **a mixer misses by 2%** |
| a mixer's peak after a cheat; after a wipe | 5,279 | 6,584; 7,126 | **missed** |
| peak MiB of disk: replica; mixer | 6,613 to 6,643; 4,840 to 4,875 | 5,841 to 5,921; 3,683 to 3,823 | no worse |
| cold check of 1 million, with AVX-512 | 12.0, 12.0, 12.7 | 9.2, 9.1, 9.2 | 0.75; got 0.77: **missed** |
| the same with AVX2 | 20.3, 19.3, 20.1 | 14.1, 14.5, 20.5 | 0.75; got 0.72 |

The faults ran once each, with 3 replicas, at two of the stages for each kind. A wiped mixer has to fetch its lists again and redo its precomputation, on a machine that is already the bottleneck.
The high peaks after a fault came from preparing a second shuffle's memory beside the first one's lists. `0a73878` stops that, and has not been measured at this size.
[Transfers](../transfers.md) has the smaller polls, the narrow links and the withheld lists.

On one idle machine of 32 vCPUs with AVX2, at 200,000 voters, three times each in turn:

| against | old, s | new, s | ratio |
| --- | --- | --- | --- |
| `5cb1a39` (new: `734d5d6`) | 12.5, 12.1, 11.5 | 9.6, 9.1, 8.6 | 0.75 |
| `5cb1a39` again, with the finished code (new: `4344ba0`) | 11.1, 10.5, 10.3 | 8.9, 8.4, 8.1 | 0.80 |
| the baseline, `fea2789` (new: `e79ca5f`) | 39.9, 36.4, 35.1 | 8.4, 8.0, 8.3 | 0.23 |
| a cold check of 1 million on 8 of its vCPUs, `5cb1a39` (new: `58f56da`) | 24.3, 24.2, 25.3 | 18.5, 18.1, 18.5 | 0.76 |

### Pairs against single links

The same code with `pairing` set to false took 54.8 s on the near network and at least 172 s on the distant one, once each. Pairs therefore gain 15% and at least 25%, and stay.
The distant figure is the time to the board's result. That run's checker took 283 s, because the poll closed while it still had 680 MB of the log to read.
The rehearsal then took an idle checker for one that had caught up, and a checker that waits for a full link is idle too. It now also waits for downloads to end.

### Each step's gain

| code | near | distant |
| --- | --- | --- |
| `5cb1a39` | 57 to 69 | 211 |
| everything but pairs | 54.8 | at least 172 |
| pairs, columns and decrypting ahead, with proofs of 12 bytes (`549384e`) | 51.9 | |
| with proofs of 6 bytes and compressed plaintexts; on the distant network also checks during one's own waits (`5df93c0`) | 56.9, under a profiler | 141.1 |
| with a hop that keeps its link, and memory touched during the poll (`c260ca6`) | 45 to 49 | 128 to 129 |

The steps landed within an hour of one another, so columns and decrypting ahead have no runs of their own. **Decrypting ahead gains nothing on the near network**, where no core is idle
once the last list exists. On the distant one it cut the decryption after the check from 4.6 s to about 1.

### What is left, and what did not help

**Near.** The last two mixers each have 275 processor-seconds of work, and idle for the first 10 s since no proof exists yet. A profile of the sixth gave 35% to multi-scalar multiplication, 16% to decrypting,
13% to square roots, 7% to system calls and 5% to hashing. 25 s on these machines would need less arithmetic, which only the telescoped cascade offers.

**Distant.** A node needs 73 s to take in its bytes. For the first 20 s nothing can spread, because the only two machines that hold a list are using their uplinks for hops. After the last list, the check,
the exchange of shares and the proofs take 18 s. That is 111 s if every link is full in between, so 0.55 of 211 s leaves no slack. Two designs were counted and not built:

- Let everyone fetch the columns of the lists that they will need, as the next mixer does. That would fill the first 16 s, but every node would have to turn columns into rows.
- Send shares early under a fresh key. The links are full anyway, so it gains about 4 s.

**Huge pages for the whole heap** made `bench mix` slower: 6 to 7 s in the kernel against 2, for 2 million ballots, although the page faults fell from 430,000 to 8,000. The cost is a virtual machine's first touch of
its memory, whatever the page size. Touching it during the poll was the cure.

**The run of 15 million** gave its verdict after 136.9 s, with every saved ballot counted, but its report said that it had failed. The checker's machine had handed in its part and
stopped, and was then taken for lost while the others' parts were gathered. That is fixed, and the checker's memory in that run is unknown.

**A slip in measuring.** Catching up at 200 Mbit/s took 6 minutes a run, so the links were narrowed only just before the close, with the coordinator paused meanwhile. One pause lasted 49 s,
the rehearsal took a machine for lost, and that run was thrown away before its close.
