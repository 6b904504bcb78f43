# After the close, the page misled two kinds of member

**How it showed.** A member finished on a second device, and after the close pressed Cast on the first. It said "It was not saved, and will not be counted", and offered no way to find the ballot that was.
And with the intake nodes shut down, a page whose ballot had never arrived showed "Casting your ballot…" without end, even beside "The board holds no ballot of yours". The review of the third release found it.

**The cause.** The screen for a late ballot did not consider that a credential can be on two devices. The screen for casting ended only with an intake node's answer.

**The fix.** A late member who has claimed is told that a ballot from another device counts, and can ask the board for it. A cast that stalls after the close shows "The poll has closed", and says that the ballot was not saved once the board has said so.
The page still asks the board only when the member chooses to, because the question shows a replica which ballot is theirs.

**Test.** "after the close, a member learns that their ballot never arrived…" in `web/test/interruptions.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
