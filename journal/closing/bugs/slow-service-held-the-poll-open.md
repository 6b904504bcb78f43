# Slow service held the poll open, and late votes were counted

**Who found it.** A tester of whole elections, a model.

**How it showed.** With two of five distant sites lost, everyone was served in about 4 s, and the last call never came. Slow refusals of late members kept the close away in the same way. Under plain overload, about 17,700 members began to vote after the officer's stop.

**Cause.** Any answer that took over 2 s, and any line, made a node unhealthy. That was an outage, which began the grace period again.

**Fix.** Only members who get no answer at all make an outage. Each node says how long its longest-waiting member has waited, and the last call waits only for those who were waiting when it fell due. That takes the word of most usable nodes, and has a bound.

**What was not taken.** Adding slow time to the backlog would keep a poll that was slow all day open for a whole further hour. Refusing newcomers at the fronts would also refuse members who were in time and could not connect.

**Tests.** `TestSlowAnswersAreToldApartFromNone`, `TestTheLastCallWaitsForThoseWhoAreWaitingAndNotForNewcomers`.

**Cost.** A crowd of more than ten times what the nodes can take, or one that needs over an hour, is now cut off unless the officer extends the poll.

## Measured

A rehearsal sent 700 voters a second for 20 s to twenty nodes on two cores, which served about 280 a second. All who were in time got a receipt, the last after 39 s, and no replica counted an outage.

At 200 voters a second on five shared cores, this round's fixes to the board cost a voter nothing that two runs of each build could show. The newer build also has the round's other fixes.

| measure | b317e9f4 | da7790a0 |
| --- | --- | --- |
| median wait, ms | 217, 256 | 249, 191 |
| p99, ms | 385, 585 | 492, 375 |
| processor ms for each voter, over all nodes | 15.1, 15.4 | 15.3, 15.4 |
| kB for a new device | 107, 107 | 109, 110 |
