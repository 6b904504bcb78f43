# A phone whose clock was fast was told that the poll was closing

**How it showed.** With its clock five hours fast, a phone said "The poll is closing" five hours early. A slow clock would have hidden the warning. The review of the third release found it in a browser.

**The cause.** The page compared the deadline with the device's clock alone.

**The fix.** The page corrects its clock by the `Date` header of its own host's uncached answers (`web/client/clock.ts`). A cache may give either the date at which it stored an answer or the present one,
so `Age` only widens the range within which the device's clock stands.

**What was rejected.** The replicas' dates would let one liar hide the warning, and a browser shows them only with a further header. The host is trusted already. A page that is opened from disk has no host, and keeps the computer's clock.

**Tests.** "a phone whose clock is fast…" and "a phone whose clock is slow…" in `web/test/statements.test.ts`. The two older tests that move the clock near the close now also hide the host's date. The fix has no cost.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
