# Newcomers look like those who waited

**Who found it.** A tester of the history, a model, saw newcomers vote after a stop. Later testers and readers of [the fix](newcomers-overtake.md), also models, listed what it left.

## Fixed

| how it showed | cause | fix |
| --- | --- | --- |
| Under lasting overload, with an outage of 2 s in every 100 s, the poll never closed. | Each outage moved the cutoff, so that all who had come since were owed a turn too. | The cutoff of the last call stays. It moves only if the nodes have forgotten who was waiting, as after a restart. |
| One device in a line that was 10 s old could hold the poll open for an hour. | The crowd's time was ten times the longest stated wait. | A wait counts only as far back as the replica has itself seen members held up. That line now gets at most 218 s. |
| The last member in a short line at the officer's stop could be refused. I found this while reading a run. | The crowd's time ran out while their device rested between two questions. | That time now includes the device's return. |

`TestShortOutagesDoNotAddNewcomersToThoseWhoWereInTime` and two new cases of `TestTheLastCallWaitsForThoseWhoAreWaitingAndNotForNewcomers` failed before. `TestACrowdThatTheNodesHaveForgottenIsAwaitedAfresh` guards the exception.
These three were shown on the timetable alone, and not on real processes.

**Cost.** A crowd whose members cannot be told apart holds the poll for up to 68 s more.

## What no rule can fix

A crowd that cannot connect, and members who keep coming after an outage, still hold the poll open for up to an hour. Here two promises conflict: a member who began in time gets a receipt, and the poll closes soon after its deadline.

Take two runs. In one, a member first tries their link before the deadline, and no try reaches a node until ten minutes after it: the host was down, or its kernel, its balancer or its link dropped the connection.
In the other, the same member first tries ten minutes late, and gets through at once. The nodes receive the same bytes at the same times in both. The device has no earlier stamp to show, since it had reached nobody, and it had no page with which to note the time.
So any rule treats both alike. If it refuses the late member, it loses the vote of the one who was in time.

The same holds for a stated wait, since an honest device may have spent its wait at a front that has since died. A signed ticket would lose that member's place.

A lost vote is the worse of the two, so both members are served. The time is bounded by the size of the trouble that the replicas saw: the outage's length, or ten times the crowd's age. The officer's end closes the poll sooner.
I weighed ending the wait after an outage once no node reports a line. That would lose the members who queue where no node sees them, at a balancer or a narrow link, so it stays.

`TestNewcomersAloneDoNotHoldThePollOpen` had both cases as an expected failure, until stamps told the two members apart and [test votes](../../closing/test-votes-close-the-poll.md) replaced this rule.
