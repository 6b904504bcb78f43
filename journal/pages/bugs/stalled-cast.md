# A Cast that stalled was sent days later, for a candidate who had withdrawn

**How it showed.** The issuers were down at Cast, and the member closed the page. At the next visit the page sent the stored ballot without asking what had changed. The review of the third release found it.

**The cause.** The page treated every stored encryption as one that may have been sent.

**The fix.** A press of Cast has two stages. It is stored with the number of changes that the member had been shown, and is *released* only once the page has the credential and an answer about changes that is under 30 s old.
Until then any tab or visit asks again, and takes the press back if there is a further change. A released ballot went again whatever had changed, since it might already be saved.

**Test.** "a Cast that stalled before its credential…" in `web/test/interruptions.test.ts`. A resumed Cast costs one more question to the board.

**The first fix had two holes,** which a tester found in a browser. A member who already had a credential released their ballot into an outage that the replicas knew of, and the next visit sent it for a reworded motion.
Every Cast in an open poll now waits until a replica says that a ballot can be saved, which costs such a member one more request. And an answer that had waited out the device's sleep counted as fresh. Its age now runs from its question.
The tests are the first two in `web/test/staleness.test.ts`.

That left a ballot that is released just as the nodes or the member's line fail, which has [its own fix](released-ballot-sent-again.md).

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
