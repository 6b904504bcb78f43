# A page that was left held up the member's other tabs

**How it showed.** On starved cores, "a Cast whose page is closed is finished by the member's other tabs" in `web/test/tabs.test.ts` failed once in WebKit. The second tab stayed at "Getting your anonymous credential" for good.

**The cause.** WebKit and Firefox keep a page that was left, for Back, and do not end its IndexedDB transactions. If one was under way, every other tab's writes waited behind it. After a read, other reads still went through.
That fits the failure, in which the tab had read the wallet and stopped at the write before its claim. A small page showed it in WebKit for an ordinary transaction, and in Firefox for one that chains its requests. That this caused the one failure is an inference.

**The fix.** A page that the browser is about to keep aborts its reads, and begins none until it is shown again.

**What failed.** The first fix aborted writes too. A tester of the pages then lost one press of Cast in six, in Chromium, by leaving straight after the click. The abort is the likely cause, so writes are left alone, as they were before. No test shows that loss.

**Wrong guesses.** Starvation alone, and the growing gaps between tries. The issuers were back before the second tab began, so it had waited through no gap.

**Test.** "a page that is left while it reads its storage does not hold up the member's other tab" in `web/test/tabs.test.ts`, seen to fail in Firefox and WebKit.

**Cost.** None is known.

**Open leads, with no test.** In WebKit a page that is left in the middle of a write can still hold up the other tabs, as the small page showed. An explicit `commit()` cured that there, and is the fix to try.
The same tester left within 40 ms of Cast, and Back then said only "This page is locked", though the press was stored.
