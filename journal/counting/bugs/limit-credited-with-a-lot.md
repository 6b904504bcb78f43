# A limit got the credit for a lot

**Who found it.** A tester of the counting rules, a model.

**How it showed.** "The limits decided 1 seat", between two level candidates whom no limit touched.

**The cause.** A lot depends on its stage's number, which differed in the count without limits.

**The fix.** In version 6 that count takes the tickets of the real lot that shares the most candidates.

**Test.** `TestALimitGetsNoCreditForALot`. It was seen to fail without the fix.

**What was not taken.** One order for all the lots of a count would be simpler. But whoever survived one lot would be likelier to survive the next.
