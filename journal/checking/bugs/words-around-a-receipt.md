# The page vouched for words that were added to a receipt

**How it showed.** With the line "You voted for…" added, a receipt was still called genuine. The review of the third release found it in a browser.

**The cause.** The page looked for a changed title or fingerprint, and then gave a verdict on the whole text, of which only the proof is signed.

**The fix.** The page takes out of the text the checked proof, the true title and fingerprints, and the words that the page and the command save with a receipt, in any language.
If anything is left, the verdict is a warning that the text has words which are no part of the receipt. A signature line that nobody in the manifest made counts as such words, since it is not checked and can spell anything.

**What failed.** That check was itself fooled, and an [exact comparison](rearranged-receipt.md) has replaced it. The first fix only reworded the verdict, to say that the signatures prove no other word. The added line still got a green "genuine".

**Test.** "a receipt whose title or fingerprint was changed is not called genuine" in `web/test/mishaps.test.ts`.

**Cost.** A printout, or a mail with a greeting, gets the warning too. The page still lists what the signatures prove, and says whether the board holds the ballot.

**At the third release (b7a05b1).** The test fails there in all three engines: the page says "The receipt is genuine" under "You voted for Ice Plant".
