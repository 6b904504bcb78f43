# A false status could break the board page

**Who found it.** A fuzz test of the page's parsers, written by a model.

**How it showed.** The page accepted a status in which a mixer's `rejected` was `null`, though it takes that list's length when it draws.

**The cause.** `rejected` and `progress` were not checked.

**The fix.** Such a status is refused, so the page asks the next replica.

**Test.** "a changed status is refused" in `web/board/fuzz.test.ts`, seen to fail without the fix.
