# The next person at a computer could see a ballot

**How it showed.** A review in a background tab never locked, although the guide said that it does after 10 s. A test encryption stayed on the clipboard after a reload and "Erase and finish". And "Erase and finish" on a test that was opened in the voting tab went back to the unlocked visit. The review of the third release found it.

**The cause.** The page locked only when it was unloaded, remembered the copy only in memory, and treated that button as Back.

**The fix.** A tab that can show marks locks once it has been hidden for 10 s. It also looks at the clock as it comes back into view, since a frozen tab runs no timer. A tab that is casting goes on, and its receipt waits. The copy is noted in the browser's storage, and the button locks a visit.

**The cost.** A member who turns to another app for more than 10 s must give their codes again. Their marks are kept.

**Tests.** "a review that is left in the background locks…" and "Erase and finish empties the clipboard…" in `web/test/letters.test.ts`.

**A gap in the lock.** A tester left a review for another page, chose "Lock and leave" in a second tab, and pressed Back in the first within 10 s. The review was there, since the codes that are kept for a reload knew nothing of locks.
They are now kept with the last lock's value, and dropped if that has changed. The test is "Lock and leave also locks a tab…" in `web/test/staleness.test.ts`.

**At the third release (b7a05b1).** "a review whose tab was frozen is locked when it is seen again" in `frozen.test.ts` fails there in all three engines, with the review still in view.
