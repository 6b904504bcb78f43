# A liar could make a leader send a proposal to itself

**How it showed.** In the random seed 10416025 with a liar, an honest leader sent itself a message. By reading, a real replica would have panicked there, since it has no stream to itself. Nothing would have been lost.

**Cause.** As I read the trace, the liar acted as leader in a term in which the honest replica was a candidate. That one began to watch a dummy batch, to test it, and then won the term. A replica dropped its watched proposals only when the term changed, so it later repeated that one to the leader, which was itself.

**Fix.** A replica that leads watches no proposal.

**Test.** `TestALeaderSendsItselfNoProposalThatItWatchedAsACandidate` failed before, and the seed passes.

**Cost.** None.
