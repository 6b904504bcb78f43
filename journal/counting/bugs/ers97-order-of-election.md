# The declaration had ERS97's winners in the wrong order

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Two winners with equal totals were listed by number, though one had led at stage 1.

**The cause.** The order looked only at the stage that elected them.

**The fix.** For ERS97, the declaration and the page look at the earliest stage at which they differ. The order is not signed, so this holds for every version.

**Test.** `TestERS97OrdersEqualWinnersByTheirEarliestTotals`. It was seen to fail without the fix.
