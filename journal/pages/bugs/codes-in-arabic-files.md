# Saved files split a code in Arabic, and the receipt had no ballot fingerprint

**How it showed.** After an Arabic label, an editor shows the leading digits of `1234-ABCD-…` at the far end of the code, so a member copied it in the wrong order. The downloaded receipt also lacked the ballot fingerprint that the review promised. The review of the third release found it.

**The cause.** Digits have no direction of their own, and take that of the text before them.

**The fix.** In a language that runs right to left, a left-to-right mark stands before each code. Every reader of codes and receipts already drops it. The receipt names the ballot fingerprint.

**Test.** "the files that a member keeps show each code in one piece…" in `web/test/letters.test.ts` lays each line out right to left, and measures where its characters land.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
