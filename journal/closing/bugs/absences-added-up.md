# Short absences of single replicas held the poll open

**How it showed.** A stress run of the fourth release paused three followers for 1.3 s each, minutes apart. No voter waited a second, and the poll was still open 300 s after its closing time.
The [late close after a cut](late-close-after-issuers-were-cut-off.md) had the same cause, on a starved core.

**The cause.** A replica took any second in which it had not seen service for an outage, and began its grace period again. It could not tell "nobody was served" from "I was not there".
The last call needs three replicas, so mishaps on three machines added up.

**The fix.** Each replica says how much longer it will wait, and none waits longer than a majority of the others. That majority would close the poll without it, so the rule takes nothing from voters, and two liars cannot use it.
The backlog already worked so. Now the grace period and the waits for devices do too.

A word must be younger than the break that it excuses. After a pause of every machine, or a partition, the first messages to arrive are old ones that say that all is well. So a replica draws a nonce
at the end of each break, and counts only accounts that repeat it. The old rule for the backlog had that race.

Two smaller changes deal with pauses of all the machines at once. A replica that merely stood still refused nobody, so that counts only beyond 3 s, which is how long a device waits for a silent node,
and what a stalled board was already allowed. And hosts that seem to be down count only within an outage, since every answer looks too old just after a pause.
I missed the second at first: the test with one true outage before the pauses never closed.

**Options that I did not take.**

| option | why not |
| --- | --- |
| Only raise the shortest outage to 3 s | Longer pauses, restarts and cuts add up just the same. `turns-long` shows it. |
| Tell the others since when service has been unbroken, and take out of the record the breaks that two others cover | It needs a list of outages in place of a few times, and two liars could hide an outage. |
| Let ballots that arrived during the break excuse it | A quiet poll has none. |

**What is left.** With one replica dead, two whose breaks touch can each lack a third voice, and so count one short outage. That puts the close off once, by a grace period.

## The club that took 71 s to stop

A replica saved its turnout chart, which tells the next run when service ended, only after 5 s. A club that was killed sooner found no chart, and waited as after the longest outage. The first point is now saved at once.
The status gives the time that is left, and a club prints that sentence.

| killed after the opening, and started again at once | from the stop to the result, at 3dc2007e | now |
| --- | --- | --- |
| 0 s | 71.3 s | 12.9 s |
| 2 s | 70.4 s | 13.1 s |
| 8 s | 17.1 s | 16.3 s |

Each is one run, with five members and a grace period of 1 s. The rest of the wait is for devices that met the restart, which is promised.

**Tests.** `TestAbsencesDoNotAddUp`, `TestMajorityWaits`, `TestShortPausesAreNoOutage`, `TestClubExplainsAShortWait`, and the judge's `turns-short`, `turns-long` and `unseen-hiccups`.

At 3dc2007e those three scenarios broke D11, D11 and B11, and with the fix they held. Other tests shared the cores in both runs. `unseen-hiccups` took 374 s, and now takes 205.

## A stop during an overload

The same stress run saw members with credentials refused after the officer's stop, with all nodes and voters on one core. I ran that once more with the nodes on one core and the voters on two others, at 300 a second.
All 16,668 members who claimed got a receipt, and D10 held. So the refusals came from starved voters, and not from the service.

The run did show the [known limit](../flood-holds-the-poll-open.md) from the other side. The judge's voters keep coming after a stop, faster than one core serves them, so the nodes stayed overloaded, and the replicas counted one outage of 188 s.
The scenario gives the close 150 s, and so reported that it had missed its set-up. I did not keep it, since it cannot hold until late members wait outside the claim.
