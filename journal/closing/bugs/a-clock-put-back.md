# A clock that was put back kept a poll from ever closing

## The problem

The timetable's time is that of the reports, and it never goes back. A club has one replica, so its clock is the log's. If that clock was put back during the tests, every new report was older than the log's time.
Each one used up the replica's quota of 1,000, which only a later time refills. After 33 minutes the log refused all further reports, even once the clock had caught up. The poll could then not close, not even by the officer's end, and its ballots stayed uncounted.
A machine that has started an hour ahead, and is then put right, is enough. A federation with two replicas down goes by the slowest of the other three clocks, so it was open to the same fault.

## The options

| option | why not, or why |
| --- | --- |
| Let the log take a report beyond the quota if its time is new | It changes the record's rules, and the close would still wait for the clock to catch up, which could take a year. |
| Log nothing until the clock has caught up | Chosen while the poll is voting, since a report must then be compared with the closing time. |
| Go on from the last report's time, by the clock that nobody can set | Chosen after a stop or the last call, when only lengths of time matter. A restart counts as a break. |

A clock that jumps past the closing time still extends the poll to that wrong time, since a lone replica cannot tell it from a machine that was off. The club's guide says so, and the officer's stop now closes such a poll.

No replica signs a close before its own clock has reached the deadline, so neither choice closes a poll early. `TestAClockThatIsPutBackDoesNotKeepThePollFromClosing` and `TestAClockThatIsPutBackBeforeTheClosingTimeSpendsNoReports` both failed before the change.
