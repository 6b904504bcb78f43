# A slow second tap, or Enter on a checkbox, cast the ballot

**How it showed.** On a short ballot at 390x720, Cast appeared just where "Review my ballot" had been, and a second tap after 0.6 s cast it. Enter on the ticked box "I mean to leave it blank" also cast. The review of the third release found it.

**The cause.** A new screen ignored taps for only half a second. A browser submits a form on Enter in any of its inputs.

**The fix.** If Cast lies under the last tap when a screen's guard ends, it ignores the pointer for two seconds more. A longer guard on every screen would have slowed everyone, and no layout keeps the two buttons apart at every size. The box ignores Enter.

**Test.** "neither a late second tap nor Enter…" in `web/test/mishaps.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
