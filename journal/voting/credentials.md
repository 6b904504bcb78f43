# What a credential costs

## The problem

Every replica, mixer and checker verifies all 6 million credentials, and checks every blinded message. Three issuers
sign for each voter, and an intake node verifies once more. With the libraries as they come, one credential costs 72 µs to
hash and 52 µs to decode before any pairing, and a constant-time signing multiplication (circl) costs 202 µs. At 10,000
voters a second, that is cores on every machine.

## Results

CPU µs for each member of a batch: the best and the worst of three runs of
`go test ./internal/crypto/blindsig -bench . -cpu 1`, on an AMD EPYC with AVX-512. Other jobs kept the machine busy, which
is the spread.

| step | alone | 32, portable | 32, SIMD | 1,024, portable | 1,024, SIMD |
| --- | --- | --- | --- | --- | --- |
| check a blinded message | 117–171 | 69–120 | 39–52 | 22–26 | 13–15 |
| blind | 182–262 | 147–275 | 75–112 | 151–197 | 75–83 |
| check and sign | 209–321 | 151–204 | 81–112 | 108–137 | 52–61 |
| combine, unblind and verify | 993–1,422 | 243–318 | 164–218 | 163–210 | 96–114 |
| verify | 806–1,157 | 139–179 | 94–130 | 63–80 | 41–48 |
| verify, one in five forged | | 642–861 | 680–852 | 598–791 | 592–638 |

## What paid

- **Clearing the cofactor once a batch.** The hash ends with a multiplication by a constant, which commutes with the
  weighted sum. The hash's inversions are shared too. What is left of a credential is mostly three square roots.
- **Weights in balanced ternary.** One random sum cannot test the subgroup: the cofactor holds a 3, so a bad point passes
  one time in three. The library therefore makes 64 sums of random subsets. With 40 digits of −1, 0 or 1, the 40 digit sums
  give the same assurance (3⁻⁴⁰, below 2⁻⁶³), a bucket method gets them in 8 to 10 passes, and Horner's rule turns those
  same sums into the weighted sum that the pairing needs.
- **63-bit weights.** They are secret and fresh, so a forger gets one try a request and cannot search offline.
- **Halving with a quotient.** A failed range's pairing value, divided by its first half's, is its second half's. That saves
  half the pairings of plain halving, and never costs more than one check a member.
- **Our own constant-time ladder**, with the curve's endomorphism, complete formulas and signed 5-bit windows. gnark's field
  addition and inversion branch on their operands, so they are replaced. Its multiplication is assembly without branches
  on amd64 with ADX and on arm64; elsewhere its last subtraction branches, and an issuer should not run there. This was
  judged from the source. [The review](../mix/trials/cryptography-review.md#timing) has a rough timing test.
- **Eight lanes.** "Add threshold blind BLS signatures and key generation" has the version with one element at a time, at 79 µs
  to verify and 126 to sign. The formulas are now generic over a vector, so both builds share them. A vector costs the same
  however few lanes are used, so batches of one or two take the portable path.
- **Integer Lagrange weights.** The voter adds the shares with small integers, and folds the common denominator into the
  one multiplication that unblinds.

## What was not built

These were judged on paper.

- **Additive blinding** (*B* = *H* + *b*·*G*) would replace the voter's two ladders by two table look-ups. But the Lagrange
  denominator then needs a ladder of its own, unless the joint key is scaled by *n*!, and the joint key must be published and
  checked in G1 too. It would save about 60 µs of the 1,600 that a generated voter costs, and nothing on any server.
- **Skipping the subgroup check on signatures.** The pairing ignores torsion, and a credential is named by its public key, so
  no vote could count twice. But one ballot would have many spellings, and a relay could change a voter's bytes.
- **`encode_to_curve`** saves one square root in three. It is not a random oracle, and the page and second checker would rest
  on a less common argument.

A wrong first plan was to test the subgroup only on the unblinded signature. An issuer could then add a point of order 3 to
its share, and learn something of the blinding factor from whether the voter came back. The test now comes before the ladder.

## What is still slow

Forgeries. One in five costs about 600 µs a member, whatever the batch, since each takes nearly three pairing checks to find.
Intake nodes bear it so that the board does not. Cheaper checks run first, but a forger can pass those.
