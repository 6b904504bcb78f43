# After 1,000 amendments, a change to the ballot stopped every page

**Found by** a tester of the clients, a model, from reading. An officer who amends the roll every few minutes reaches that number within a poll. A withdrawal after it has every claim refused as outdated, and the page could never learn why.

**Cause.** A front lists only the first 1,000 entries about the poll. The page's other readings turn to a replica then, and the one after a refused claim did not.

**Fix.** That reading goes the same way as the others.

**Test.** "a refused claim hears of a change that lies beyond what fronts list", in `web/client/poll.test.ts`. It was not shown on real nodes.

**Still open.** An intake node also holds only the first 1,000 withdrawals and corrections. So a member is not told, beside their receipt, of a later one that came between their claim and their ballot. The count is right, and the results page shows every change. Asking a replica then would show the claim side when the member cast. Keeping the latest 1,000 instead would change the header's meaning for both clients, for the sake of a few seconds in an election with that many changes. `TestAnIntakeNodeHearsOfAChangeAfterAThousandOthers` is expected to fail.
