# Arithmetic for ristretto255

## The problem

After the close, every mixer and the checker decode and multiply 16 points a ballot for the shuffles, and more for the shares.
The library takes 4 µs to decode a point and has no large multi-scalar multiplication. At 6 million ballots on 8 cores,
decoding the lists alone would take 48 s.

All figures are from one vCPU of a shared AMD Zen 5 at 3.3 GHz. The same loop ran up to twice as slowly on some vCPUs as on
others, probably because a sibling thread was busy. So variants were run alternately, and figures are the least of several
runs unless a range is given.

## Field multiplication without a high product

Go's intrinsics have a 64-bit low product and floating-point FMA, but not the 52-bit multiply-add.

| design | vector operations | ns a value, multiply / square |
| --- | --- | --- |
| the library, one value at a time | | 13 / 10 |
| nine 29-bit limbs in integers (an earlier trial, not rebuilt) | about 230 | 2.3 / 1.7 |
| five 51-bit limbs, each product split in two by FMA (counted, not built) | 125 before reduction, and no room for unreduced sums | |
| AVX2, ten 25.5-bit limbs, four lanes (a timing trial only) | about 260 | 11 |
| **five 51-bit limbs, each column computed twice** | 142 | **1.6 / 1.15** |

The chosen design computes each column of the product exactly modulo 2^64 in integers, and roughly in floating point.
The rough value gives the carry, and the exact one corrects it. That takes 25 products of each kind instead of 81 of one, and
an element is five vectors instead of nine, so additions, table look-ups and transposes shrink too. Limbs are signed, so
a subtraction needs no bias. The proof is at `Mul` in `avx512/field.go`, and `FuzzLimbBounds` tests it at its limits.

AVX2 was barely faster than the library in that trial, and would have been a third copy of every formula. It came later: see [AVX2](avx2.md).

What went wrong on the way:

- I expected 8 ns for a vector multiplication, assuming that integer products and FMAs use different pipes. A microbenchmark
  showed that they share two. The floor is 10 ns, and the code takes 13.
- The first version spilled registers. The compiler schedules inlined calls, such as a broadcast, after everything else in
  the block. And when an FMA must copy its first operand, it looks for a free register only among the low ones. Constants are
  now loaded, and FMA is used only where that operand dies. An addition of points took 117 ns with FMA throughout, and 102 so.
- Thirteen orders of the same statements were timed. All those without spills were within 3% on a point addition.
- One chain of squarings takes 14.6 ns a step, and four side by side take 9.2 each. So square roots go in blocks of four vectors.

## The stored form of a point

Extended coordinates take 160 bytes, or 1.9 GB for a mixer's 12 million precomputed points. Affine coordinates take 64:
one cache line, and 0.77 GB. Decoding gives them anyway, and additions to buckets want them. The price is an inversion in
every call that computes points. Shared among 1,024 points it is 4 ns each; for a single point it is 3 to 4 µs.
Both arithmetics use this form, so the SIMD code can hand very short vectors to the portable code.

## Multi-scalar multiplication

Eight lanes that add to buckets at once may hit the same bucket. Sorting the terms, or queueing collisions, needs memory for each
term and slows down on equal scalars. Instead there are eight sets of buckets, one for each of eight windows, and the sets
turn past the lanes. Lanes cannot collide, and a term is read once for eight additions.

The first version (commit "Run ristretto255 on buckets, tables and AVX-512") took 0.94 µs a term. I blamed the cache, and was wrong:
buckets a quarter of the size were no faster. Scalar code for the digits and bucket addresses ran nearly as many instructions as
the addition. With digits cut in SIMD, at 65,536 terms:

| digit width | buckets | µs a term | with the next buckets touched early |
| --- | --- | --- | --- |
| 8 | 165 kB | 0.65 | 0.68 |
| 9 | 330 kB | 0.63 | 0.65 |
| **10** | 660 kB | **0.59** | 0.59 |
| 11 | 1.3 MB | 0.61 | 0.61 |
| 12 | 2.6 MB | 0.65 | 0.64 |

So the width stops at 10, where the buckets fit the core's own cache, and the cost of a term is flat from about 16,000 terms.
Copying terms into the workspace 256 at a time gained another 8% at a million terms.

## Fixed bases

A table holds 32 multiples for each 6-bit digit, and two register permutations pick from them. That is constant-time, and takes
43 additions. A 12-bit table would take 22, but 5 MB and a gather for each. The work is done while the poll is open, so the SIMD
code has only the constant-time table. One consequence: a lone variable-time multiplication takes 11 µs, against 6 µs on the
portable code's wide table when it is in cache.

## Results

µs an element in long vectors, from `go test -bench Ristretto ./internal/crypto/group`:

| operation | portable | SIMD |
| --- | --- | --- |
| decode, encode | 3.5 | 0.40 |
| `FromUniform` | 7.0 | 0.83 |
| add | 0.30 | 0.045 |
| fixed base, constant time | 12 | 0.77 |
| variable base, constant time | 42 | 4.7 |
| multi-scalar, 131,072 terms | 3.1 | 0.65 |
| the same, 128-bit scalars | 1.6 | 0.31 |

`hustings bench mix` in units of X, one X25519 exchange in the same run. These are the ranges of four runs of 200,000 to 500,000
ballots on four cores of the busy machine:

| step | portable | SIMD |
| --- | --- | --- |
| precompute, shuffle and prove | 1.5 to 2.3 | 0.29 to 0.38 |
| verify | 0.57 to 0.95 | 0.10 to 0.17 |
| decrypt | 1.3 to 1.7 | 0.15 to 0.21 |

## A second attempt on AVX-512

Variants were linked into one program and timed in turn, some milliseconds each, and the median ratio was taken. That repeats to about 1% on a busy
machine, where separate runs differ by 15%. Go 1.27's intrinsics still lack the 52-bit multiply-add.

The processor can issue four vector operations a cycle. A multiplication is 161 instructions and takes 46 cycles, and nothing below moved that much.

| attempt | result |
| --- | --- |
| 144 other orders of the multiplication's statements | 3% at best; not kept |
| FMA throughout | 12.6 ns against 10.9, since each needs a copy; 20 to 30 ns where the compiler spills to the unaligned stack |
| the second factor prepared once, for a factor that is used twice | 9.9 ns, but preparing costs 4.7 |
| gathering the next buckets during an addition | 1% slower; 2% faster when interleaved by hand, before handling collisions |
| buckets moved as whole 64-byte vectors | no change |
| 11-bit digits | 4 to 8% faster alone, and no faster in `bench mix` on eight cores |
| huge pages for the buckets | 4%, for a system call on each platform; not kept |
| fixed-base digits of 7 and 8 bits | 3% faster and 1% slower, and AVX2 pays for each entry; kept at 6 |
| negating the bucket in place of the term, and doubling Z inside a sum | 2% on AVX-512 and 10% on AVX2; **kept** |
| no T from an addition that a doubling follows | with the row above, 4% of a variable-base multiplication; **kept** |
| multiplying by k/2 and encoding the double, which needs no square root | 0.3 µs of a share's 4.1, with the same bytes; **kept** as `EncodeMul` |

By leaving parts out, a term of a multi-scalar multiplication is 64% additions, 26% moving buckets, 5% digits and 5% loading terms. Cache
misses are 8% of it. I expected the moves to be waiting on latency, and was wrong: hiding it gained nothing.

Dropped on paper:

- Affine buckets with shared inversions would save about a fifth of the operations. They need another curve model, a queue for
  collisions and special cases for equal points, which an attacker chooses, all inside the verifier.
- If each mixer doubled its output, a shuffle's encodings would need no roots either, which saves 0.6 µs. Voters would have to divide their
  plaintexts in advance, and a hop is bound by its link, not by the processor.
- A variable-time table for re-encryption would halve its 1.3 µs, and would give up constant time on this path.

## Our scalars or the library's

| ns an element | ours | `edwards25519.Scalar` |
| --- | --- | --- |
| multiply and add | 22 | 26 |
| inner product | 9.4 | 25 |
| reduce 64 bytes | 28 | 142 |
| decode | 13 | 27 |
| read the words, to cut digits | 1.9 | 17 |

The library keeps scalars in Montgomery form. Reading them would add 3 to 7% to every term of a multi-scalar multiplication, or four
times that without a converted copy. With the inner products, that is where the mix spends its scalar work, so ours stay.

## Left alone

- Scalars use four words and reduce by folding, since the order is 2^252 plus a 125-bit number. They are 2% of the mix's profile,
  so they have no SIMD version.
- The portable path keeps the library's field, which an auditor can trust on its record, except for the exponentiation in a
  square root. [Close to verified](trials/close-to-verified.md#the-portable-verifier) has that change.
- Field multiplication and squaring are 62% of the mix's profile, and multiplication is near its floor.
  The next large gain is the 52-bit multiply-add, if Go exposes it.
