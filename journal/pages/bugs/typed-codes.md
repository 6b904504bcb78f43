# Typed codes stayed in the browser, unencrypted

**How it showed.** A typed first code stayed in `localStorage`. After a move to another address, all the codes stayed in the tab's `sessionStorage`. The next person could read them, although the guide advises typing on a shared computer. The review of the third release found it.

**The cause.** A note expires only when the page next reads it.

**The fix.** The page stores only codes that came in a link, which the browser's history holds anyway.

**The cost.** A member who typed their codes types them again after a reload, and a typed code no longer waits for the other letter's link. The test of that waiting now uses two links.

**Tests.** The first two in `web/test/letters.test.ts`.

**At the third release (b7a05b1).** Both tests of typed codes in `letters.test.ts` fail there in all three engines, and find the codes in the storage.
