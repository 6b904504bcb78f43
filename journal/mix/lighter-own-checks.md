# Lighter own checks

## The problem

Since release 6 a mixer checks its own proof and shares before they leave, because a hardware fault in either can show a permutation or a key. It did that with the checker's own code.
Those checks lie on the last mixer's path to the result, and a model put them at 6 s of 55. But a fault is no opponent: it cannot see weights, or choose errors that cancel.

## The design

**The proof.** `FindFault` makes checks S1 to S15 on the encoded proof, but first adds up each row's elements under the factors 1, 2, 4 and so on. So each list is weighed once, whatever its width.
Two chosen changes can cancel under those factors. So the function returns only an error, and no obligation that a verifier could take for proven, and the mixer still checks its own link in the chain like any other.

**The shares.** The weights have 64 bits and not 128, and are drawn afresh for each chunk. Encoding a share now also gives the root that decodes it, by the formulas that the shuffle already had, which replaced a second encoder.
The outgoing bytes and the bases are still decoded again, the decoder tests every root, and the secrets are still compared with the public keys.

These are processor µs a ballot from `BenchmarkMemory`, with a million ballots of one element or 100,000 of ten. The builds ran side by side on four cores of a busy Zen 5, three times.

| step, with its check | width | before | after |
| --- | --- | --- | --- |
| the proof | 1 | 7.5, 8.0, 9.1 | 6.4, 7.1, 7.5 |
| | 10 | 26.3, 32.5, 36.3 | 17.9, 18.2, 28.9 |
| the shares | 1 | 6.0, 6.2, 6.8 | 5.1, 5.6, 6.6 |
| | 10 | 30.5, 36.5, 38.4 | 31.4, 32.4, 33.4 |

The runs differ as much as the shares gain. On an idle Zen 3 with AVX2, `bench mix` took 24.7 to 26.9 µs to decrypt, against 26.2 to 29.0.

## Do they still catch faults?

`shuffletest.Faulty` spoils one operand or result in each call of the group in turn: a scalar, a decoded point, a sum of points, an encoding or a root. Whatever then passes must equal the right bytes.
About 125 such faults change a shuffle or its proof at each of two widths, and all are found. So are 200 flipped bits of an encoded proof, a forgery for each numbered check, and a wrong τ_h.
The tests fail if either list is left out, if the chain's check joins columns, if the weights are not drawn, or if the keys are not compared.

**One fault does leave, as it did before.** If the sum of the bases is spoiled, the proof of a decryption is made and checked for that wrong base. Its nonce hashes the base, so it shows nothing, but the mixer is blamed and decrypts again.

## Rejected

| option | why not |
| --- | --- |
| Check the proof from the prover's own buckets. | That checks steps, and not the bytes that leave. A wrong τ_h is in no bucket, and that proof beside the right one traced every row. |
| Join the columns of the shares too. | By count it saves under 1% of a mixer's time at ten elements, and nothing at one. |
| A new operation that joins all columns at once. | By count it saves under 1% over `Run`, and must hold every column of a block. |
