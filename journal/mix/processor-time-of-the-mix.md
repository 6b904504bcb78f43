# The mix's processor time

## The problem

At 6 million ballots and 1 Gbit/s, the fourth release took 75.5 and 89.7 s from the close to a verified result, where the wire needs 24. Each mixer spent 313 to 396
processor-seconds. On one machine, that was 56 µs a ballot for a mixer, and 44 for a replica or the checker. The aims were 30 and 24. **Both are missed.**

All figures are processor µs a ballot, for ballots of one element and AVX-512 unless they say otherwise. They come from three vCPUs of an AMD Zen 5 whose other 29 were busy.
A term of a multi-scalar multiplication took 0.50 µs at the quietest moment, and 0.75 to 0.9 in the rehearsals. Runs of one build differ by up to a third.

## The result

One poll of 198,309 ballots, with 7 mixers and 5 replicas, was saved and then mixed by each build in turn. The new build also has [lists by column](../../docs/specification/record.md#blobs), and changes to the relay.

| build | close to verified, s | median mixer | median replica | checker |
| --- | --- | --- | --- | --- |
| `9aaa6b53` | 44.5, 46.0, 54.8 | 52, 54, 64 | 45, 47, 57 | 41, 43, 47 |
| `3b7a41e9` | 35.2, 44.1, 39.6 | 43, 51, 48 | 35, 46, 40 | 27, 34, 31 |
| `9aaa6b53`, AVX2, one run | 117.0 | 123 | 101 | 87 |
| `3b7a41e9`, AVX2, one run | 91.5 | 106 | 85 | 64 |

## Each change's own gain

| change | gain | how it was measured |
| --- | --- | --- |
| A list waits for the next link's proof, and is weighed once for both. | 9 weighings in place of 14 | counted; a test counts them for five mixers |
| The prover works out its matrices a block at a time. | 80 bytes a ballot less. The proof took 6.8 to 7.5 µs, against 6.1 to 7.5. | the bytes by count; three runs of `bench mix` |
| Re-encryption reads its table by address. | 0.86 of the time for each element, and 0.65 with AVX2 | both in one program, in turn |
| That table grows with the list, to digits of 16 bits and 34 MB. | With 17 bits, a further 0.80, and 0.68 with AVX2. With 16 it is about 2% and 7% slower than that, but a hop waits half as long for the table. Below 130,000 it is up to a tenth slower than before. | the same |
| A wide ballot's keys share their doublings. | Decrypting ten elements takes 31 to 35 µs, not 54 to 61. With AVX2 it takes 74 to 85, not 173 to 181. One element takes 1% longer, and 4% with AVX2. | three runs of `bench mix`; one program |
| A proof's weights are derived once, and their secret scale is applied to the sum. | 0.6 µs | profiles of the nodes |
| A store hashes a chunk once, and later knows it by a keyed tag. | 0.6 µs, and 0.8 for a mixer | the same |
| The checker's collector is paced as a node's is. | not measured by itself | |
| Readers share square roots, and no list is kept decoded. | The shuffle took 3.7 to 4.4 µs, against 4.5 to 5.0. That includes the change to columns. | three runs of `bench mix` |
| A mixer leaves the check of the slices to the result. | about 1.5 µs for a mixer | that job's part of an earlier profile |
| Fewer tiny sums and inversions. | Checking a link of 12 ballots takes 0.74 to 0.98 ms, not 1.03 to 1.21. | `BenchmarkShortList` |

**Waiting for the next proof** delays a verdict, and so the naming of a cheat, by one hop. If the next mixer is silent, the delay is at most an eighth of a mixer's deadline.
The last two lists do not wait, since the result would. A check of a finished record never waits.

**The table that is read by address** shows the re-encryption's scalars to a program that shares the cache. The permutation's addresses already did, so a mixer needs its own cores.
`TestMulVarTimeMeetsNoKey` keeps every other secret from that method.

**The tag** is GMAC under a key that never leaves the process, at 7.3 GB/s against SHA-256's 1.7. A plain checksum would be faster still, but whoever could write to the disk could then change a verdict.

**Roots in place of points.** A mixer kept its input and output decoded. That took 256 bytes a ballot, was cleared during the hop, and gave out at 16 million ballots. Now the first reader of a chunk
leaves its roots, at half the size, and later readers decode with them in 0.04 to 0.07 µs an element. Up to 384 MiB stay in memory, since [a third write once slowed the hop](trials/close-to-verified.md#the-steps). The rest go to files.
The price is that the proof takes its output's roots, 0.8 µs, which the mixer's own check took before. A check can also no longer be misled by points that differ from the bytes, which had needed a rule of its own.

`BenchmarkMemory` peaked at 1.6 GiB with 6 million ballots and 2.5 GiB with 15 million, while 768 MiB of roots were allowed. That is a mixer's shuffle, proof, checks and shares, without its roll, log or relay.
`bench mix` of 5 million peaked at 1.7 GiB, against 3.4, so it now takes twice as many.

**The slices.** A mixer checks them only to learn whether it must publish its shares in full. It now waits up to 3 s for the result, which a cheat in decryption adds to the delay that it causes.
Replicas and checkers check them as before. On separate machines this saves work, and no time.

## Where the time is now

One profile of the nodes under `perf`, at a busy moment and with the new board. The second column is the mean of five replicas and the checker.

| work | mixer | replica or checker |
| --- | --- | --- |
| multi-scalar multiplication | 19.1 | 15.0 |
| square roots | 6.8 | 5.9 |
| decryption shares | 5.5 | |
| re-encryption's table | 1.8 | |
| the rest of decoding, encoding and adding | 4.0 | 2.2 |
| scalars, weights, the tally | 2.1 | 2.1 |
| hashes and tags | 0.8 | 0.7 |
| allocation, fresh pages, the collector | 1.9 | 2.1 |
| files | 3.4 | 3.5 |
| sockets and TLS | 2.1 | 3.6 |
| the scheduler, the board and the rest | 7.8 | 10.2 |
| total | 55 | 45 |

The group's operations are 37 µs of a mixer's time here. At the quietest moment's speed they would be about 22, which is the roofline. So no repeated work is left to remove, and on cores as busy as these the
arithmetic alone is above the aim. Most of the last row is paid by the second and not by the ballot. This bed takes 230 µs of wall time a ballot, and separate machines about 10.

## On separate machines

One run of 6 million ballots at `44750880`, on machines of 8 vCPUs and 1 Gbit/s, took 65.3 s. A mixer spent 47 to 62 µs a ballot, a replica 35 to 38 and the checker 31.
The fourth release had spent 52 to 66, 37 to 44 and 34 to 38, on other machines of that kind.

**Each hop was bound by the processor.** Its bytes were in after about 3.5 s, and it ended after 5.3 to 6.8 s. So a microsecond saved in the shuffle counts seven times. The factors cannot be made
ahead, since the seed must hash the input, but a larger table fixes no secret. That one takes 16 additions in place of 32. A third of its time is waiting for memory, even though 128 entries
are touched in one short loop before any is copied. Without that loop it gained only half as much. By count it saves a hop about 0.3 s, but each of the two tables
took 30 to 140 ms to build on three cores, and the hop waits for that. A whole shuffle of 2 million, with 17 bits, took 2.9 to 3.6 µs against 3.3 to 4.6, which is within the noise. It has not been timed on separate machines.

The next idea is for each mixer to double its output, which needs no square root to encode. It would take about 0.9 µs from each hop, and changes the proof's statement and the decryption.

## What did not help

Each variant was linked into one program with the code before it, and the two ran in turn. Ratios are of the time for a term, with 65,536 terms.

| attempt | ratio |
| --- | --- |
| terms sorted by digit, and summed in affine Weierstrass form with shared inversions | 1.4 to 1.6; with AVX2 and 262,144 terms, 1.1 |
| digits of 9 bits | 1.10 to 1.13 |
| digits of 11 bits | 0.97 to 1.00, and 0.93 to 0.94 for short scalars; with AVX2, 0.96 to 1.11 |
| buckets in a huge page | 1.00 |
| moving the buckets without loops | 1.01 to 1.03 |
| eight additions taken through each step together, ignoring their collisions | 1.02 to 1.04; with AVX2, 0.96 to 1.02 |
| the factor 19 applied to each column's sum, with more fused multiply-adds | 1.10 to 1.29, since registers spill; 1.00 to 1.02 in a form that spills none |
| re-encryption's table with digits of 11 bits, read eight entries at a time | 1.03 to 1.24 |

I expected the sorted sum to gain a third. It needs about half the multiplications, gave right answers, and fell back on the complete formulas when a divisor was zero. But a whole addition costs only 19 ns a lane.
Sorting cost 6 ns for each, and fetching points at random cost 15. It was a rough trial, and was not committed.

Counted, and not built:

- **Roots from the encoder.** Four more multiplications give the root that decodes a fresh output. That saves a mixer 0.7 µs, but the roots must be permuted during each of the seven hops, and only the last proof is waited for.
- **Weights as products of a row's and a column's.** Sixteen points would then share each scalar, and buckets would need no transposing. But the two proofs on a list could no longer share their additions, which takes the gain back.
- **Weights from a cipher** would save 0.4 µs, for another primitive in the specification and both checkers.
- **Shorter weights.** They are at the security level already.
- **Tables of the generators, made before the close.** The cache limits the width of a digit, and not the number of windows, so they would save no additions.
- **A Montgomery ladder, or wider windows, for the shares** come within 2% of today's count of operations.
