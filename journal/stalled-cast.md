# A Cast that stalled was sent days later, for a candidate who had withdrawn

**How it showed.** The issuers were down at Cast, and the member closed the page. At the next visit the page sent the stored ballot without asking what had changed. The review of the third release found it.

**The cause.** The page treated every stored encryption as one that may have been sent.

**The fix.** A press of Cast has two stages. It is stored with the number of changes that the member had been shown, and is *released* only once the page has the credential and an answer about changes that is under 30 s old.
Until then any tab or visit asks again, and takes the press back if there is a further change. A released ballot goes again whatever has changed, since it may already be saved. So does an encryption that an earlier release stored.

**Test.** "a Cast that stalled before its credential…" in `web/test/interruptions.test.ts`. A resumed Cast costs one more question to the board.
