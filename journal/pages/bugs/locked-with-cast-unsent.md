# A page that locked with a Cast unsent said that nothing was lost

**How it showed.** During an outage, a reload after 10 s showed "Nothing is lost", and "Lock and leave" in another tab showed only "This page is locked". The member had no reason to come back. The review of the third release found it.

**The cause.** A locked page has no codes, so it cannot read the wallet.

**The fix.** While a visit has a press of Cast and no receipt, an unencrypted note under the visit's tag says so, and every way of locking reads it. The tab that is casting does not depend on the note, which may have been evicted.
The next person can see that somebody's ballot is unconfirmed, as they could from the screen.

**Test.** "a page that locks with a Cast unsent…" in `web/test/tabs.test.ts`.

**The first fix had a hole.** A tester in Firefox pressed Cast just after a correction, and turned to another tab. The page took the press back, erased its note, locked itself, and said only "This page is locked".
The note now lasts until there is a receipt, and says whether the press is unconfirmed or was stopped, by a change or by a refusal. The test is "a page that stops a Cast while it is hidden…" in `web/test/mishaps.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
