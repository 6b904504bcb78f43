# The banded shuffle proof

Figures are CPU microseconds a ballot, for ballots of one element, with AVX-512 on 8 cores of an AMD Zen 5 that other work kept
busy. X was 31 to 33 µs. A *term* is one term of a multi-scalar multiplication with a full scalar, about 0.5 µs. A 128-bit scalar
costs half a term. The group's arithmetic was that of `4b5525e` in speed.

## The problem

The slowest mixer's processor sets close-to-verified. Version 1's prover took 6.8 to 8.1 µs, and counting showed why. Of about 8.5
terms a ballot, 6 went to the multi-exponentiation argument: 80 products for 15 rows, in each of two components. Fewer rows make
that cheaper, but make all five of the proof's vectors longer.

## Designs, counted

Terms for each element of the output, for bands of `h` rows:

| design | h = 2 | h = 3 | h = 4 | also gives the input's sum? |
| --- | --- | --- | --- | --- |
| rows as coefficients, direct products (the design that was ordered) | 1.5 | 2 | 2.5 | for 0.5 more |
| rows as coefficients, by Toom's method | 1.25 | 1.5 | 1.75 | for about 0.3 more |
| **rows as values at h points** | 1.5 | 1.5 | 1.5 | free |

With rows as values, the mask vanishes at `h` of the `2h` points, so half of the products are short whatever the height. The price is
`1.5·(h − 1)` point subtractions for each element. Only that design was built. Version 1 runs in the same code, with one band, another
basis and another plan of products. Its vectors did not change.

## Shapes, measured

Two alternating runs each, at one million ballots:

| rows, band | bytes a ballot | prove | verify |
| --- | --- | --- | --- |
| version 1: 15 | 10.7 | 6.8, 8.1 | 3.4, 3.6 |
| 32, 2 | 20.0 | 4.0, 4.8 | 3.3, 3.6 |
| 30, 3 | 14.9 | 4.1, 4.8 | 3.3, 3.6 |
| **32, 4** | 12.0 | 4.2, 4.2 | 3.3, 3.3 |
| 16, 4 | 16.0 | 4.2, 4.3 | 3.4, 3.5 |
| 30, 6 | 9.6 | 4.3, 4.4 | 3.2, 3.3 |

The times are flat, since the subtractions of a higher band are paid for by its fewer masks to commit to. Four and six are about equal:
2.4 bytes are 0.1 s of the last proof's download. At ten elements a ballot the subtractions dominate, and bands of 2 took 12.7 to 12.8 µs
against 14.4 for bands of 4. So wider ballots take bands of 2. The default rows for short lists come from counting, not from a sweep.

## Each step's gain

| step | before | after |
| --- | --- | --- |
| bands: the proof, decoding its output | 6.8–7.4 | 4.8–4.9 |
| kept points: the proof | 4.8–4.9 | 4.2–4.3 |
| kept points: the check of one's own link | 3.3–3.6 | 2.2–2.3 |
| the zero argument's diagonals by Karatsuba's method, from a profile | 0.35 | 0.24 |
| a chain of seven, both versions in the new code | 15.9–16.4 | 15.8–16.1 |

Keeping the points costs the shuffle up to 0.2 µs, in page faults and hashing, and 256 bytes a ballot. They are matched to a list by each
chunk's SHA-256, so no caller can pair them with other bytes. The output's points stay in the input's order, and are gathered when used,
which keeps that work out of the hop. One profile showed the shuffle clearing their 1.5 GB on one core before it read its first chunk.

Half of the gain on one's own link was later given back: [the check now decodes the output](trials/cryptography-review.md#version-2), since it must judge the bytes.

Against `4b5525e`, precomputing, shuffling and proving went from 0.335–0.348 X to 0.240–0.262 X in three alternating runs. The proof alone, in one run each:

| ballots × elements | 20 × 1 | 1,000 × 1 | 20,000 × 1 | 200,000 × 1 | 100,000 × 3 | 100,000 × 10 | 30,000 × 50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4b5525e` | 488 | 22 | 8.4 | 5.9 | 10.4 | 19.9 | 90 |
| version 2 | 537 | 27 | 6.3 | 4.7 | 6.5 | 14.6 | 57 |

A short list is no quicker, since its time goes to some dozens of small commitments. It takes 10 to 30 ms in all.

## A verdict for each list

The ordered design announced a proof's first round with its list, gave a verdict only at the end of the chain, and needed hints from
replicas to find a cheat early. But the prover now gets the input's weighted sum for nothing, so the proof states it. One check then
concerns only the input, and another only the output. Each list is weighed once for both of its links, in any order, and passes or fails
at once. Nothing is announced.

The generators are still weighed once for each proof. With 32 rows that is 0.03 terms a ballot, and it gives each proof its own verdict.

## Counted, and not built

- **One gate across all the bands, in place of the running products.** It would save the term a ballot that committing to them costs. But it
  needs a second response and mask for each band, which leaves half a term, for 6 more bytes a ballot and a second product argument.
- **No commitment to the permutation.** A prover who picks the permutation after seeing the weights has N! tries. That is unsound.
- **Shorter challenges.** The weights are already at the security level. The other challenges multiply only responses, which are full anyway.
- **Inverse permutations in even links, with shared weights.** Three of the eight lists would take short scalars, which saves 3 of the chain's 15
  terms. But a mixer's proof must then wait for the next mixer's list, and be made again if that mixer fails.
- **The same without waiting.** If a link's weights hash the first round of the link before, the two sets of short weights can be added with no random
  factor. Without that hash, two colluding mixers could cancel their errors in 2⁶⁴ tries. It needs first rounds announced with the lists, and a
  link is proven only once the next one is. It would save the same 1.5 µs, and is the largest gain left in the proof. Nobody has reviewed it.
- **Doubling each ciphertext in the shuffle,** which lets encoding do without a square root. It saves 0.7 µs in a hop that the link bounds, and changes
  what every voter encrypts.

## What is left

The proof is now 3.0 µs of multi-scalar multiplication, 0.35 of subtractions, 0.25 of diagonals, and 0.6 of other scalar work. The chain costs four
times as much as the proof: about half is its 15 terms, and most of the rest is decoding 16 elements.

With about a third of the 32 cores taken by other work, 3 million ballots were mixed 13 to 15 times as fast as on one core, and checked 15 to 18
times as fast. That does not show the aim of 20. In a profile at 6 million, the work outside parallel loops was 0.04 s of the proof's 34 CPU
seconds, and 0.01 s of the check's 26.

The figures for kept points above are a mixer's. `hustings bench mix` now drops the points after each step, since its description says that each step starts from
encoded bytes. That makes its proof 0.6 to 0.9 µs dearer than a mixer's.

Bands of 8 in 64 rows halve the proof, to 6 bytes a ballot, and took 6.8 µs to prove against 5.7 on a busy machine. At 6 million that saves 2 s of every link and
costs the last mixer about 1 s. Two runs across machines showed no gain beyond their noise, so the format was left as it is.
