# Claims that skip the queue go before members who came in time

**Open.** Found by a tester of the fixes for crowds, a model. Members queued before the officer's stop, on links that were 300 ms late. Then 60 to 75 a second claimed without asking for a turn, as `vote --claim-only` and `Wallet.Claim` do. They overtook the queue in three runs of three. In one, 27 of the 209 who came in time got no receipt. The control did not finish, and it is not known whether 5.0.0 has the bug.

**Likely cause,** from reading. The queue calls members only into the room that direct claims leave, so it calls almost nobody until the close stops waiting for it.

**Why it is not fixed yet.** It was found too late to test a change to admission. A claim that is younger than the head of the queue should be held back, and a reservation should ask for its turn.

**Test.** `TestAReservationWaitsItsTurn` is expected to fail. It shows the skipping, and not the loss.
