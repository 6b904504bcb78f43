# Members whom a short stall held up were refused after the officer's stop

**How it showed.** The judge's `pair-rollback` broke D10 in run 13, on an overloaded machine. For 2.15 s nobody finished voting, the officer stopped the poll 6 s later, and 345 members who had waited through that stall were refused as late.

**Cause.** The board counts an outage only from about 3 s on. And after the officer's stop it never waited for a queue to drain, even after a real outage.

**Fix.** A replica now notes each time that the flow of ballots breaks for more than a second, whatever the cause. If that or an outage came in the 30 s before the stop, the last call waits until no claim or ballot has come for 5 s, and for at most 30 s.
The 5 s are long enough for a further stall to show as an outage. A grace period under 5 s takes their place.

**Test.** `TestTheOfficersStopWaitsForTheQueueThatAStallLeft` failed without the fix.

That fix counted no stall before the first ballot. A tester of the core then had two members refused who had waited through one, on one overloaded core. The time now counts from the first claim, and `TestAStallBeforeTheFirstBallotCountsAtTheStop` failed without that.

**Cost.** A replica cannot tell a stall from a quiet second. So in a quiet poll the last call comes 5 s after the stop, and in a moderately busy one up to 30 s after it. Members can begin to vote in that time.

**What we did not take.** Counting a stall of a second as an outage would begin the grace period again at each one, so a slow leader could hold the poll open. It would also not have served these members, who stood in a queue of 13 to 17 s.
Waiting 30 s after every stop would delay polls in which nobody was held up.

**What is left.** A queue that takes more than 30 s after the stop to drain is cut off, unless the nodes say that they are overloaded, which is an outage.
