# One replica could hold the poll open while voting went on

**How it showed.** A leader endorsed nothing, and left two followers without a heartbeat for 1.5 s once in each grace period. Voting never stopped, but those two counted an outage each time, so the close never had three signatures.
That went on even after the officer's end. The review of the third release found it.

**The cause.** A replica took its own lack of a leader for an outage of the board, and any outage began the grace period again.

**The fix.** Each replica tells the others whether it sees the board work. One that does not see that still counts the moment as service while two others say so, in a message of the last 375 ms.
It then also tells devices that they may claim, so if the two are wrong, the claims that wait at the issuers show the outage. Nobody passes on another's word. After the officer's end, a break stops the grace period and does not begin it again.

**Tests.** `TestOneReplicaCannotHoldThePollOpenBeforeTheOfficersEnd` and `TestOneReplicaCannotHoldThePollOpenAfterTheOfficersEnd`.

**A wrong guess.** The first form of the new test failed with the fix too. It put the honest clocks forward, which counts as a sleep and brings a wait of 68 s. It now puts the liar's clock back.

**The cost.** Replicas notice a break at slightly different moments, so one of up to about 1.3 s can go uncounted, where the limit was 1 s.

**What is left.** A liar that really stops the board causes a real outage, like [a flood](../flood-holds-the-poll-open.md).
