# After 1,000 amendments, a change to the ballot stopped every page

**Found by** a tester of the clients, a model, from reading. An officer who amends the roll every few minutes reaches that number within a poll. A withdrawal after it has every claim refused as outdated, and the page could never learn why.

**Cause.** A front lists only the first 1,000 entries about the poll. The page's other readings turn to a replica then, and the one after a refused claim did not.

**Fix.** That reading goes the same way as the others.

**Test.** "a refused claim hears of a change that lies beyond what fronts list", in `web/client/poll.test.ts`. It was not shown on real nodes.
