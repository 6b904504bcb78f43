# Two replicas that were cut off hid a correction

**How it showed.** Two honest replicas lost their links to the others, and members still reached them. A motion was then reworded. Of 60 members who already held a credential, the 10 whose page drew that pair
cast on the old wording untold. A tester of the clients found it in Chromium.

**The cause.** The fix for [a hidden change](../../pages/bugs/hidden-change.md) took two replicas' word, which is enough against one liar and not against two that lag. The Go client did the same if the other three failed to answer.

**The fix.** Without the issuers' word, both clients wait for a majority of the replicas, of whom one has signed any change that stands. The replicas count it as an outage while fewer than a majority of their public URLs answer.

**What was rejected.** A cut-off replica could refuse to list. But in an outage nobody could then read the ballot, and a follower that its leader starves does not know that it lags.

**Tests.** `TestAVoterDoesNotTakeTheWordOfTwoReplicasThatMayBeCutOff`, and "two replicas that are cut off cannot hide a withdrawal…" in `web/client/liars.test.ts`.

**The cost.** One more connection for a member who claimed early. A replica must reach a majority of the public URLs, its own included, before it agrees to close the poll.
