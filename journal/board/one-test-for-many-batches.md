# One test for many batches

## The problem

A replica cuts the entries of a check into batches, so that several cores share them. Claims and ballots go into different batches. Each batch paid for 40 tests of membership of G1, which take 2.3 ms with AVX2, and each batch of ballots for a pairing too.
At 60,000 entries a second those tests were about 30% of a replica's time.

## The design

A batch now stops once it has its weighted sums (`BeginBlinded`, `BeginSigned`). `Finish` adds the sums of all the batches, and makes 40 tests and one pairing check, on up to four cores. If there are at most 40 points in all, it tests the points themselves.

## Why the same entries pass

1. Every point has a weight of its own, of 40 balanced ternary digits. Each batch draws its weights from a fresh seed, after its points are fixed. So the weights of several batches are distributed just as those of one large batch.
2. A digit sum is linear. So the batches' digit sums add up to those of the large batch, and the test is the old test of that batch.
   Take a point outside G1, and fix every other weight. Its image in the quotient by G1 has an odd order, so at most one of a digit's three values puts that digit's sum in G1. All 40 sums pass with a chance of at most 3⁻⁴⁰.
   Nothing in this asks whether a point is a signature or a blinded message.
3. The pairing check takes the sums of the signatures alone, and the hashes' sums under the same weights. The last run of one batch and the first of the next are added only if they have the very same key. That is the old equation of the large batch.
   The two checks share their weights, as they did before. If any point is outside G1, step 2 bounds the error. If none is, the equation is one in a group of prime order, and a false signature passes with a chance of at most 3⁻⁴⁰.
4. The pairing runs beside the tests, so it may be given a point outside G1. Its outcome is then thrown away unread. It takes public values only.
5. If a test fails, each batch is tested alone under fresh weights, and one that fails is searched point by point. A batch that has lost a point draws new weights. The pairing check is then made again.
6. If the pairing check fails, each batch's own gap is worked out, the first one's by division, and the old search runs in each. A signature is refused only when its own gap is not one.

`FinishTogether` refuses all the signatures of a check if one is false, where it used to refuse those of one batch. Its one caller wants all the entries or none, and then checks each author's batch by itself.
The issuers' test before they sign, the voter's before it unblinds, and the TypeScript checker are unchanged.

`pending_test.go` has points of order 3 and 11, and forgeries, that cancel across batches and across the two kinds.

## What was not built

- **Tate pairings for the small factors of the cofactor,** so that fewer sums would do. A cubic character costs almost half of a whole test, and the 11-torsion still needs 19 sums. I counted no gain.
- **Jacobian doublings in the test.** They would save a fifth of it, and bring special cases exactly for the points that it is there to catch.
