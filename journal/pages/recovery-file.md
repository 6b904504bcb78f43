# The page could spend a slot and leave the member nothing

**How it showed.** With every intake node down, the page claimed at Cast and then waited. A browser that lost its storage in those hours lost the vote. Even with all nodes up, that risk lasted for the pause of up to 15 s, unless the member had copied the recovery code by hand. The review of the third release found it.

**The fix.** At Cast the page claims only when a replica says that a ballot can be saved. Before any claim it saves the recovery code as a file.

**The cost.** Every member gets a small download, which some browsers ask about. The page cannot know whether the browser kept it. On a shared computer the file shows which encrypted ballot is the member's, as a downloaded receipt does, and never the vote.

**Tests.** "the recovery code is saved as a file before the slot is claimed" in `web/test/letters.test.ts`, and "no slot is spent while no ballot can be saved" in `web/test/interruptions.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
