# A restart made the replicas forget the outage before it

**How it showed.** With the intake nodes out for 20 s across the officer's stop, a replica that was restarted made the last call 1 s after they returned. Devices that have waited that long may be 28 s from their next try,
and after a long outage the backlog lost its time too. Operators often end an outage by restarting the replicas. The review of this release's changes found it by reading, and a tester of the core by running: after an outage of 110 s, members with credentials were refused 48 s later.

**The cause.** A new run took the last point of the turnout chart for the last time at which members were served. The chart goes on through an outage.

**The fix.** `turnout.json` also keeps how long ago the outage began that has not yet been made up for, in the new field `unserved`. A file without it reads as before.
A replica that has lost the file, and did not see the opening, waits for the devices as after the longest outage. The independent check showed the need: it refused 2 of 4,993 members after three replicas were wiped between two outages.

**Tests.** `TestARestartDoesNotForgetTheOutageBeforeIt` and `TestAReplicaThatKnowsNothingOfThePastWaitsForEveryDevice`.

**The cost.** Service between two outages counts as part of them after such a restart, so the poll can stay open a little longer than it would have.

## One replica's URL was taken for enough

The same review found that the replicas saw no outage while one public URL of theirs answered. `hustings vote` now casts only on [a majority's word](../../voting/bugs/cut-off-replicas-hide-a-change.md), so the poll could close while it waited. The replicas now count a majority as needed.
`TestAPollStaysOpenWhileNoReplicasPublicURLAnswers` used to let the poll close with one, and now demands that it stays open.
