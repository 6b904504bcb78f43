# After a withdrawal, unchanged marks were said not to count

**How it showed.** A tester of the clients ranked A and B, and lost the reply to a saved ballot. B withdrew, and the member cast again, now with A alone. The page said that the choices which they last saw do not count, though the saved ballot counts exactly so.

**The cause.** The page compared seals of the marks that it had shown, and a withdrawal changes those. Only one of its three comparisons also looked at the stored marks, which keep the withdrawn candidate.

**The fix.** A press, a tab and a receipt each carry both seals, and one function compares them.

**Test.** "marks that differ only by a candidate who has withdrawn are not called others" in `web/test/recall.test.ts`, seen to fail in all three engines.

**Cost.** The line before a wallet's receipt is twice as long, and shorter ones still open. A member who edits their marks after the withdrawal, and ends with the same ones, may still get those words.
