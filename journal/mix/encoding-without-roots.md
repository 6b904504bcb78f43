# Encoding a shuffle without square roots

## The problem

A mixer took three square roots for each element of its own link: to decode the input, to encode the output, and to decode that output again for its proof. The second lay in every hop, so it counted seven times.

## Options

| option | verdict |
| --- | --- |
| Each mixer doubles its output, since a doubled point encodes without a root. | It changes the proof's statement, the decryption and both checkers. |
| Halve the input, and double the sum. | Halving takes a root. |
| Carry the root that decoding found through the addition (chosen). | It gives the same bytes as before. |

The root that encoding needs is a coordinate on a curve that covers ours twice, and decoding has already found it for the input. For the random multiple it is free, if that is made as the double of a half. The addition law of
Jacobi's elliptic functions then gives it for the sum, in about 35 multiplications and a shared inversion. Four more give the root that decodes the output. `lanes/translate.go` has the formulas.

Those formulas are not complete. A batch in which any divisor is zero goes the long way, and `TestTranslateInSpecialCases` makes each sum the identity in turn. Nobody can aim at such a case, since the multiple is secret.

## The table

Its digits now have 17 bits, and a mixer builds it during the poll, since it holds no secret. Time for each element, with the input's root at hand, on eight cores of a virtual machine:

| bits | 10 | 12 | 14 | 16 | 17 |
| --- | --- | --- | --- | --- | --- |
| µs | 1.38 | 1.11 | 1.04 | 0.97 | 0.90 |

A quarter of that is waiting for memory, so I expected a table that fits the cache to win. It did not. Digits of 20 bits would save about a tenth more, for 870 MB.

## The price

A shuffle holds the roots of a column beside the column, which is 32 bytes a ballot more. A column with any step from before a restart has no roots, and the proof takes them as it did.
[The runs](trials/the-mix-beside-the-fourth.md) give the gain.
