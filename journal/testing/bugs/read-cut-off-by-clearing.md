# Clearing the site's data could stop the page, and fail a test

**How it showed.** While the browser tests were being repeated in search of races, "a secret that is evicted…" in `web/test/frozen.test.ts` failed in one run of four, in Chromium. The page said "This browser cannot keep your progress".

**The cause.** Chromium tells the page that its local storage is cleared while it is still deleting the database. The page then reads its wallet, and the deletion cuts that read off.
Before the credential has come, a failed read stops the page until the member chooses "Try again". In a loop, that happened in 35 of 141 clearings.

**The fix.** A read that fails is made once more, on a new connection. The same loop then stopped the page in 1 of 986 clearings, in which both reads were cut off. Storage that fails twice still stops the page, as the guide says.
A pause before the second read was not tried. It would delay each step for a member whose storage is broken.

**A changed test.** In those loops Chromium's own storage also went wrong three times, after the page had opened it during a deletion. Twice the test's wait for the eviction ran out, and once the data was still there.
So `evict` now keeps the browser's notice from the page until the deletion is over, and then gives it. With that, 100 clearings in 100 went alike, even without the fix. The eviction is as real as before and no assertion changed, but no kept test now has a read that races a real deletion in Chromium.
The judge saw by reading that one test, of a stalled Cast, ran `evict` in another tab, so that the member's page still raced the deletion. In Chromium it now runs in the member's tab. A second reader found its assertions unchanged, and its scenario slightly less strict there.

**Test.** "a read that the browser cuts off does not stop the page" in `web/test/frozen.test.ts` aborts one read, in three engines. It was seen to fail without the fix.

**Wrong guess.** A capturing listener that the test added later did not keep the notice from the page, since Chromium called the page's earlier one first. The test's host now adds it before the page's script.

**Cost.** One more read when a read fails.

**Later.** The test [failed once more](eviction-that-never-ended.md), and in Chromium a script now does the clearing.
