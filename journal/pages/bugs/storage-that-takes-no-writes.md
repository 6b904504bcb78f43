# Storage that took no more writes undid what the page had done

**How it showed.** A tester of the clients filled a browser's quota after the claim, so that the wallet could be read and not written. When a change then [recalled the ballot](recalled-ballot.md), the page stayed at "Casting your ballot…", and the member could not cast again.

**The cause.** After the claim the page carries on in memory if a write fails. But each later read put the stored items back, so the recalled ballot returned, and was recalled again. New marks would have been undone in the same way.

**The fix.** The wallet remembers which items it failed to store, and does not read those again until a write of them succeeds.

**Test.** "a member whose storage takes no more writes can still cast again after a recall" in `web/test/recall.test.ts`, which was seen to fail.

**Cost.** For those items the tab no longer hears of other tabs' changes, so the first of two presses of Cast may not be the one that counts. The receipt still says if the saved ballot is not this tab's.
