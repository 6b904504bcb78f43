# Closes that came late after a crowd

**Who found it.** The model that measured the fifth release.

**How it showed.** After a crowd, the poll stayed open for 30 to 50 s beyond the last ballot. One close came after 7.7 s, where others took 2.1 s.

**Cause.** Those runs are gone, so this comes from the code. An overload was an outage, and after one the last call waits up to 68 s for devices that ask ever less often. The 5.6 s fit the 5 s for which a stop waits after a break in the flow of ballots.

**What is left.** An overload is [no longer an outage](slow-service-held-the-poll-open.md). But a node that has turned members away still cannot know that they were served elsewhere, so the wait for their return stays. In one overloaded rehearsal, the last call came 20 to 40 s after the last ballot. A shorter wait would close the poll on members who were in time.

The stalls of 4 s [beside fronts](../../voting/fronts.md) still have no known cause.

**Seen again.** In two of the judge's backlogs, the poll stayed open for about a minute after the officer's stop and the last ballot. The fronts had ignored connections until just before, which fits that wait. A front [no longer waits](../../voting/bugs/newcomers-overtake.md) for a refused claim that the log shows as served.
