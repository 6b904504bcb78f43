# The shuffle proof

Figures are CPU microseconds a ballot, for ballots of one element, on SIMD arithmetic and 8 cores of an AMD Zen 5 that other
work kept busy. Ranges cover three alternating runs. At 6 million ballots on 8 cores, 1 µs is 0.75 s, and 10 bytes a ballot
in each of seven proofs is 3.4 s of a 1 Gbit/s link.

## The problem

After the close every mixer proves once and verifies seven times, every replica and checker verifies seven times, and all of
them download seven proofs. A replica has 1.5 KB of disk a ballot, of which the log, lists and shares take about 1.1 KB. So
verifying counts seven times as much as proving, and a proof must stay under about 55 bytes a ballot.

## Bayer–Groth against Terelius–Wikström

The rival is in the commit "Prototype a Terelius-Wikström proof and a joint decryption proof". It has the usual savings:
128-bit weights, its chain of commitments made from two fixed bases, and its equations summed under random weights. Neither
side is charged for generators. At one million ballots:

| | prove | verify | bytes a ballot |
| --- | --- | --- | --- |
| Bayer–Groth, 7 rows | 9.8–11.8 | 5.5–6.2 | 23 |
| Terelius–Wikström | 12.9–14.7 | 10.8–12.4 | 160 |

Terelius–Wikström is much shorter to write, and its commitment to the permutation could be made before the output is known.
But it verifies at half the speed, and seven of its proofs take 1,120 bytes a ballot, which no replica has. Bayer–Groth stays.

A folded proof was not built. It would save the 11 bytes a ballot that 15 rows leave, at the price of a variable-base
multiplication for each folded ciphertext element, which is what makes decryption cost 8 µs.

## Short weights

The first version followed the paper and weighted the ciphertexts by the powers of one challenge. Multi-scalar multiplication
took most of the time, and its cost follows the scalars' length. The argument needs only weights that are unpredictable when the
permutation is committed, so they became independent 128-bit values ("Weight the shuffle by independent 128-bit values").

| one million ballots, 15 rows | prove | verify |
| --- | --- | --- |
| powers of one challenge | 17.5–20.8 | 6.9–7.3 |
| 128-bit weights | 14.1–15.9 | 6.2–6.4 |

A first comparison showed 26 against 18, but the arithmetic had changed between its two runs. This one is that commit against
its parent. Inside a chain the verifier gains little, since every list but the first also takes full scalars as an output.

## The number of rows

The proof holds five vectors of N/m scalars. The prover's main work is the product of two polynomials whose coefficients are
the rows: m·(m+1) inner products if done plainly. Karatsuba's method needs 8, 26, 80 and 242 for m = 3, 7, 15 and 31. One
polynomial has m+1 coefficients, so the good values are one below a power of two. At one million ballots
(`hustings bench mix --rows M`; this table charges the verifier for its generators):

| m | bytes a ballot | prove | verify |
| --- | --- | --- | --- |
| 1 | 160 | 14.9–15.4 | 8.8–10.0 |
| 3 | 53 | 10.0–11.3 | 6.2–7.7 |
| 7 | 23 | 10.9–11.4 | 6.5–6.6 |
| 8 | 20 | 13.4–14.2 | 5.8–6.2 |
| 15 | 11 | 11.9–13.9 | 5.3–6.4 |
| 31 | 5 | 18.7–20.2 | 5.4–6.1 |

The guess from counting operations was that 7 would win. But 15 costs the prover only about 1.7 µs more, takes a little off
each of seven verifications, and saves 4 s of every party's download at 6 million. Going on to 31 costs 6 µs to save 2 s. One
row is the worst on every count, since its commitments to single vectors are as long as the list.

The product's cost grows with the width and the proof's size does not, so wide ballots take fewer rows. The default is 15 for
width 1 from 2¹⁹ ballots, 7 for widths up to 3 from 2¹⁰ ballots, and otherwise 3. The thresholds for other widths come from
that reasoning, not from a sweep. A checker refuses too few rows for a long list, since one row at 6 million is a proof of
960 MB that a hostile mixer could make every checker hold.

Toom–Cook and the FFT were counted and not built. They cut the 80 products to 30, but evaluate the ciphertext rows at 30 points
with many doublings each, and lose the short scalars.

## Layout and streaming

- The list fills the matrix column by column. A block of columns is then a run of chunks, for prover and verifier alike.
- The shuffle re-encrypts each chunk as it arrives, by input position, and scatters the encoded rows. All its arithmetic hides
  behind the download, and memory is one encoded list plus at most 1 GiB of precomputed factors. The prover pays by decoding the
  output again, about 1 µs, and in return needs only the seed and the output after a restart.
- In a chain, each inner list is an output and an input. Summing the links' equations gives it one scalar a row: seven links
  take 25.6–29.4 together, against seven times 5.5–6.2 singly. At 6 million, from files, that was 27–31 s on a heavily loaded machine,
  and the process peaked at 542 MiB. A mixer that precomputes, shuffles and proves 6 million peaked at 2.5 GiB.

## Resuming

Every chunk of the shuffle and every multiplication of the proof is a stored step. Steps would reveal the permutation, so they
are sealed under a key from the seed and the transcript so far, which also makes a stale or damaged step a plain miss. The
scalar matrices are recomputed, as that is cheaper than writing them. At one million ballots, going on from the steps stored at
90% repeated 4.4–5.7% of the proof's CPU time, and 3.9–8.8% of the shuffle's. Steps a half and a quarter the size changed
neither that nor the total.
