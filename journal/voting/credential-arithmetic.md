# Arithmetic for credentials

## The problem

BLS12-381 is half of a cold check of a record. Each voter costs four square roots and three sets of digit sums. Without AVX-512 all
of that ran one value at a time. Figures are from one vCPU of a shared Zen 5.

## The field

| design | µs a square root | µs a secret multiplication |
| --- | --- | --- |
| the library | 11.9 | 69 |
| AVX-512, fourteen 28-bit limbs, Montgomery's reduction (the earlier code) | 5.7 | 32 |
| **AVX-512, eight 48-bit floating-point limbs** | **4.1** | **23** |
| **AVX2, the same** | **7.7** | **40** |

The floating-point design was meant for AVX2 alone, where 28-bit limbs would take about 800 operations. It beat the integer code on AVX-512 too,
which had no squaring of its own. So one generator now writes both widths.

Montgomery's reduction is a chain of eight dependent steps, which I counted at 240 cycles in floating point. Folding the high limbs with a table of residues
has as many products and no chain. One estimated quotient then brings the result below p.

Two more were counted and not built. Exact low words with rough floating-point sums, as for ristretto255, would save AVX-512 a quarter of its instructions,
and need a second generator. Winograd's inner product would save 6 to 13%, and needs tighter bounds.

## Around the field

- Digit sums add in affine form, with one inversion for each round of pairs. Hashing adds its two points before the isogeny, not after.
  I counted on 6 µs a ballot and measured 2, since copying and allocation took the rest. A batch of 1,024 now takes 27 µs a ballot, against 33 before both changes.
- A batch with several classes shares its decoding, its check of the subgroup and one final exponentiation. With 64 classes it costs 1.3 times
  as much as with one.
- Issuers computed a weighted sum only to throw it away. Up to 80 points are now tested directly.

## A cold check

A ballot costs about 72 µs with AVX-512. The log is 64% of that, and applying its entries, the one serial part, is 2%.

On a Zen 3, which has only AVX2, 800,000 ballots took 143 s on one vCPU, 20.3 s on 8 and 10.4 s on 32. Those 32 seem to share cores: the same work took 1.57 times
the processor time, so 20 times was the most that they could show. They were busy for two thirds of the run. Most of the idle time lies between the
shuffles' checks, each of which at this size is a single wave of 32 tasks.

## Version 3: roots in the entries

A profile of a cold check of 500,000 ballots, on 8 busy cores, gave 98 µs a ballot. BLS12-381's four square roots took 26, its digit sums 11, the isogeny 3,
the voters' proofs 13, and the mix 25. Pairs save only about 4 of those, and the aim was a quarter.

| option | gain | cost | taken |
| --- | --- | --- | --- |
| Apply the isogeny to a batch's 40 digit sums, not to each hash | 3 µs | none | yes |
| Put *y* beside the point in each claim and ballot | 13 µs, and more without AVX-512 | 96 bytes a voter in the log | yes |
| Hash with one map, not two | 7 µs | The hash is no longer the standard's random oracle, and needs an argument of our own. | no |
| Log only a hash of the blinded message | 11 µs, and 16 bytes less | The board could no longer refuse a bad point, so a faulty device would waste its slot. | no |
| Leave the blinded message's check to the issuers | 11 µs | It skips a check. | no |

The first two are measured, together with pairs, in [the cold check's figures](../testing/trials/figures-before-the-seventh-release.md). The others are counted from the profile.
