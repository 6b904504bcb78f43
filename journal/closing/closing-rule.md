# The closing rule is a function of the log

[Test votes close the poll](test-votes-close-the-poll.md) says why the old timers went, and how replicas test. This file is about the record: what version 7 logs, and what the state machine makes of it.

## The problem

Up to version 6 a checker could not tell whether a poll had closed in time, or why it had stayed open. Each replica decided from its own memory, so every restart, pause and wrong clock needed a case.
The log also could not tell a member who had waited in a line from a latecomer, so a crowd either lost votes or let latecomers in.

## The options

A member who reached nobody looks like a latecomer. So no rule can serve the first, refuse the second, and keep a fixed closing time. We let the closing time give way, in public and within a limit.

| option | why not, or why |
| --- | --- |
| Five facts, among them a queue at the doors and a flawless service, with a separate entry that shuts the doors, and a move of 30 s for any small fault | It was the first design. Its queue was only the doors', and in a model with crowded intake nodes it lost 106,105 of 522,354 members. Three facts and 70 quiet seconds lost none. |
| Stamps that expire, so that an abandoned ballot does not cost the grace period | They would drop members who are still marking. |
| A stamp dated by the present second | It would publish when a named slot opened its ballot. So it has the closing time, unless that has passed. |
| A stamp in every claim | It nearly doubles a claim, and adds a signature and a proof for every replica to check in the rush. Only claims after the last call need one. |
| A key for stamps on each card, or a grant from the issuer to each front's key | The grant was written into the first draft of the bytes: 96 more bytes, and a second signature to check. A removed front would have kept the power, and no front could say that its group is empty. So the issuer signs for its fronts. |
| No grace period below 10 s | A meeting needs 0. With 0 the election has no stamps or reports at all, and the log leaves the close to the replicas' clocks. |

## What the log needed beyond the model

The model applied each step at the moment it fell due. A real step needs signatures and a place in the log, and reports keep coming meanwhile.

**A postponement is frozen once it is due.** During a break its new time grows with each report, so the replicas would have signed different entries, and none would have been valid by the time it was logged. It stays as it is until logged, and the timetable then decides again.

**A close is not frozen.** A claim can enter the log between the signatures and the close. If the close were still valid, that member would hold a credential and no poll. The log refuses it instead.

**The opening looks like the end of a break.** The model began its tests 400 s before the closing time. A poll shorter than one wait would always have been postponed. We first thought of forgiving breaks that end near the manifest's opening time, but the officer's approval can come minutes later than that.
So a report has a fourth fact, Fresh, which says that the replica has just seen the opening.

**Empty includes that the door has stopped stamping.** The model wanted Empty from a test after the last call, which costs one more round of up to 2 s. That would have broken the promise of 15 s. Now the reports that bring the last call can also bring the close.

**After the officer's end, a report needs no fact.** The end is for servers that will never return, when no fact may hold and so no time passes in the log. Leaving that close to the replicas' clocks would have put one step outside the checkers' reach.

**A stop has no time.** Its grace period runs from the first test that a majority report after the last call, and has the same 12 s of slack as after a closing time.

**Reports are limited by a token bucket, and not by the median replica.** The design let a replica get 1,000 reports ahead of the median. Suppose two replicas are down for three hours of tests, and then return while a third dies. The median stands still until the two have caught up, and the other two are silenced for hours.
A bucket that refills as the majority's time advances has no such state.

**The grace period is at most a day.** Each replica logs a report every 2 s for two grace periods, and every node keeps those in memory.

## The model

`internal/protocol/election/closingmodel` is the review's model, with the real `Timetable` in place of its own rule. It adds the delay of gathering signatures, stops, short polls, and in version 6 one timetable for each replica, which a restart erases.
It still has no consensus, withdrawals or clubs, and its doors and devices are models too.

With `-seeds 500`, 16,000 runs of 16 kinds and two versions, with 17.9 million members, broke no invariant. The suite runs 20 seeds of each.

`make planted` puts 18 mistakes into the real code, one at a time. One got through at first: a last call that does not wait for Open to be tested at the cutoff. With 12 s of allowance, a failure before the closing time is already a break by then,
so that wait protects only a member whose first two links were dead. The model now also demands that sign-in worked at the cutoff, and has a kind of run in which it fails just then.

Three of the review's mistakes belong to parts that were not built, and two to the doors and the log's check of stamps, which have tests of their own.

## Trials of a rush across the closing time

These ran on 20 real processes, with each member on a new connection, and every answer checked against the record.

| trial | outcome |
| --- | --- |
| 30 members a second across the closing time, with a restart of each role | All 936 who came before the cutoff got receipts, and none of the 233 after it did. Both checkers verified the result. |
| The same, on a machine so overloaded that the members' own process stood still for seconds | All 641 with stamps got receipts. But 38 who began in time got no stamp, and the poll was not extended. The time to load the election was not recorded, so the cause is not proved. |
| Issuers starved of processor time, under 50 to 150 members a second, three times | Loading the election took 19 s or more for some, the test votes failed, and the poll was extended. Nobody who was in time lost their vote. |
| Issuers on one busy core, under 150 members a second | Loading took up to 9.5 s, and the tests passed. All 1,521 with stamps got receipts. |

A device asks for its stamp only once it has loaded the election, and a test vote does not load that. So a load that takes over 12 s while the tests still pass would cost a vote. No trial with unstarved devices showed that. [One with a short stall](bugs/a-short-stall-at-the-cutoff.md) later did.
