# A class with the id `constructor` had "NaN" in the margin

**How it showed.** A tester of the clients named a class so, and the board page's note on the margin gave it "NaN" ballots.

**The cause.** The page looked the id up in a plain object, which inherits a property of that name. A contest's margin and a title's translations were looked up in the same way.

**The fix.** All three look only at an object's own entries. It costs nothing.

**Test.** The election of `web/test/federation.test.ts` now has such a class. The other two cases have no test.
