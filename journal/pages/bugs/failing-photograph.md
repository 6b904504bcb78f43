# One failing photograph held back all the later ones

**How it showed.** While one photograph kept failing, no later one was fetched, and its contest showed none. The review of the third release found it in a browser.

**The cause.** The queue tried its first picture until it came, and a contest waited for all of its own.

**The fix.** A picture that fails twice goes to the end of the queue. The contest then shows the others, and it appears when it comes. The order of the requests still owes nothing to the screen.

**The cost.** For as long as a picture fails, its candidate stands without one beside the others.

**Test.** "a photograph that keeps failing holds back no other…" in `web/test/statements.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
