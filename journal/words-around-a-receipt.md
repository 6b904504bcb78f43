# The page vouched for words that were added to a receipt

**How it showed.** With the line "You voted for…" added, a receipt was still called genuine. The review of the third release found it in a browser.

**The cause.** The page looked for a changed title or fingerprint, and then gave a verdict on the whole text, of which only the proof is signed.

**The fix.** The verdict is now about the signatures. It says that they prove only the details that the page lists, and none of the words around them, and that no receipt shows a vote.

**What was rejected.** Refusing unknown words would refuse every receipt from a printout, a mail, another language or another client.

**Test.** The end of "a receipt whose title or fingerprint was changed is not called genuine" in `web/test/mishaps.test.ts`. The fix has no cost.
