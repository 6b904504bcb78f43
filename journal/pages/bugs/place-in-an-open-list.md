# Back or a reload lost the place in a list whose statements were open

**How it showed.** A member who had opened statements came back far below where they had been. The review of the third release found it in a browser.

**The cause.** The page stored the scroll position, and the statements came back folded.

**The fix.** It stores the position that the same row would have with everything folded.

**What was rejected.** Storing which statements were open would leave a hint of the vote in the tab's unencrypted storage.

**Test.** "Back and a reload keep the place in a list whose statements were open" in `web/test/statements.test.ts`. The fix has no cost.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
