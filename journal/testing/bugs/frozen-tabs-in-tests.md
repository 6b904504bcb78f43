# The tests only pretended to freeze a tab, and to close a page

**How it showed.** Comparing the tests with the review of the third release showed that none froze a tab or had the browser evict its storage. Two tests of typed codes also sent a `pagehide` event where they had once closed the page.

**The fix.** `web/test/frozen.test.ts` stops the processes that run the pages for 11 s, in all three engines, and the page's own timer proves that it did not run. The browser evicts the storage at a `Clear-Site-Data` header.
Firefox also really hides the tab. The two tests of typed codes now close the tab, or go to another address, and read the storage from there. None of these found a new fault.

**What failed.** Playwright keeps Chromium's tabs in view, so `Page.setWebLifecycleState` did nothing, even when attached with `noDefaults`. WebKit's driver cannot bring a hidden tab to the front.
In those two the page is only told that it is hidden. The tests of two tabs still use a tab that is made deaf, since stopping its process could stop the other tab too.

**Also mended.** Two tests had 5 s in which to look at the casting screen before it said that it had stalled, and one failed on a starved machine. That timer is now held while they look.

A test of two tabs also failed once in WebKit. It had found the first screen's Continue, and clicked after the next screen had come. It now waits for that screen.
For a time any click that missed its control was then aimed again. A tester pointed out that a button which moves under a member's finger would go unseen.
Now the reader aims again only if the page put up its own guard against taps between the look and the click, as it does for each new screen. Any other miss fails the test, and names what was hit.
"the reader of these tests notices a control that moves under its finger" in `web/test/mishaps.test.ts` shows both cases.

**At the third release (b7a05b1).** The frozen review and the [evicted secret](../../pages/bugs/evicted-secret.md) fail there in all three engines. The stalled Cast that is evicted and frozen passes there, and is only coverage.
