# Two tabs misstated which ballot counts

**How it showed.** With the servers down, a member pressed Cast in one tab and changed the marks in another. The second tab said "Your ballot is saved" for marks that were not cast. If both pressed Cast,
either could win. A Cast that was pressed in a full outage was forgotten if the page closed. The review of the third release found it.

**The cause.** The encryption was stored only after the board had answered the question about changes. And a tab that took over a stored encryption took it for its own.

**The fix.** The press is stored at once, as the wallet's item `pressed`, and the first wins. Each tab notes a hash of the marks that it last showed, and the receipt is kept with the hash of the marks that were cast.
The hash takes the seed of the candidates' order, which is erased with the marks, so what stays behind shows nothing even to someone who has the codes. An erased item now leaves a mark, because a tab could not tell it from one that the browser had evicted, and would have put it back.

**What was rejected.** Keeping the marks beside the receipt would leave the vote on a shared computer. Comparing ciphertexts would tell a tab with the very same marks that they do not count.

**Tests.** The first three in `web/test/tabs.test.ts`, and the one on evicted storage. The first way to freeze a tab there, a capturing listener on the window, did not come first in Chromium. The fix costs two more writes to the wallet.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
