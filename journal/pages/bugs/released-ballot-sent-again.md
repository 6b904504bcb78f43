# The page sent a ballot again after a change, without a word

**How it showed.** The intake nodes failed during the page's pause, the motion was reworded, and the nodes came back. The page cast "For" on the new wording, whether it had stayed open or was opened again days later.
We knew of this from the [fix for a stalled Cast](stalled-cast.md), and a tester of the clients saw it in Chromium. `hustings vote` stopped in the same case.

**The cause.** The page treated a ballot that might be saved as one that must be saved, and asked about changes no more once it was released.

**The fix.** Only a first try, within 45 s, rests on the answer that released the ballot. Before any other try, and on any later visit, the page asks most replicas again.
After a change it stops sending, shows the change, and returns to the review. Every screen that would say "not cast" then says that the earlier Cast may have been saved.
The member casts again and gets the receipt of whichever ballot counts, with a warning if its choices are not those that they last saw. After the close the page goes on sending, since that can only fetch a receipt.

**What was rejected.** Looking the ballot up unasked would spare a member whose ballot was saved a second Cast, but it can tie them to their encrypted ballot. They may still ask for it.

**Tests.** The last in `web/test/staleness.test.ts`, and the first in `web/test/recall.test.ts`.

**Cost.** In an outage of the intake nodes each round asks a majority of the replicas one small question, and a page that could not reach them made no further try. That and two other faults of this fix are [mended](recalled-ballot.md). The wallet has a new item, `recalled`.

**What remains.** A page that is closed or hidden while it is sending posts its ballot once more with no time to ask. A change since its last round does not stop that ballot, and rounds are up to a minute apart.
