# One node that dripped its answer stopped the page for good

**How it showed.** One node sent a byte a second, and each of the others failed once. After 30 s the page had asked each honest node once, and it never asked again.

**The cause.** Once every node had been asked, `gather` waited for the open requests without limit, and each byte restarts a request's timer.

**The fix.** While a request stays open, the nodes that failed get further rounds, with the same growing pauses as between any two rounds. A photograph's request, which
was never doubled, now goes to a second node after 30 s. The Go client already gave up on such a round.

**What was rejected.** A limit on a request's total time would also cut off a slow honest answer on a poor line, every time.

**Test.** "a node that drips its answer…" in `web/client/liars.test.ts`. The fix has no cost.

The review of the third release reported it.
