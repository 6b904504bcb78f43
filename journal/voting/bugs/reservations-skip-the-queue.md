# Claims that skipped the queue went before members who came in time

**Who found it.** A tester of the fixes for crowds, a model.

**How it showed.** Members queued before the officer's stop, on links that were 300 ms late. Then 60 to 75 a second claimed without asking for a turn, as `vote --claim-only` and `Wallet.Claim` do.
They overtook the queue in three runs of three. In one, 27 of the 209 who came in time got no receipt.

**Cause.** A front had two lines. The one at `ready` called members only into the room that the other's claims left.

**Fix.** There is one line, by age, for claims and for those who ask for a turn.
A member who is called must then not begin again at the back. So their claim states its wait from the first `ready`. The fifth release's page states none, so a front also remembers each turn for 5 s, by its connection.

Making `Wallet.Claim` ask for a turn would have left every other program free to overtake. So the test that expected it to ask is gone.

**Tests.** `TestClaimsThatAskNoTurnDoNotOvertake`, `TestAClaimKeepsThePlaceOfItsTurn` and `TestAClaimStatesItsWaitForTheTurn` each failed with their part of the fix taken out.

In the judge's `queued-stop`, 300 members queue as the officer stops the poll, while 90 a second claim directly and the sites are a round trip of 750 ms apart.

| code | of the 300, with a receipt | the close, after the stop |
| --- | --- | --- |
| before | 79 | 160 s |
| after, with [the longer time for resting devices](newcomers-look-like-those-who-waited.md) | 300 | 83 s |

My first thirteen tries on the old code, at round trips of 300 to 600 ms, lost nobody, though some showed the overtaking. The queue starves only while claims take well over 2 s and are still too few to stand in line themselves.

**Cost.** While anyone queues, direct claims are held to the queue's pace. With sites a round trip of 600 ms apart, that was 20 to 70 a second, where they had passed at about 100.
Behind a proxy, a direct claim can use up the turn of a fifth release's page, whose claim then waits in line from the back.
