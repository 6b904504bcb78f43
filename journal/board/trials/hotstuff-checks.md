# How HotStuff-2 was checked

The [new agreement](../hotstuff.md) has a model, which searches every state of its votes and rejoin, and a simulation, which runs its real core from a seed. Both must catch planted bugs.
The same author wrote the core and its checks, and [another has read and attacked it](hotstuff-second-reading.md).

## The model

`make model` takes nine minutes on two cores. It uses the core's own functions for quorums and hearings, so a change to those is checked too. Nineteen cases hold, in 178 million states.
It finds the five forks that lie beyond the promises, and all thirteen planted bugs. `go test` runs the cases that take about a second.

Mixers have no rejoin, so I added wiped mixers, and got the promise wrong twice.

| I first said that a wiped mixer is good again | The model's fork |
| --- | --- |
| once it sees a commit as late as the view in which it was wiped | It votes for a rival in the next view, and only then sees that commit. A second mixer is wiped, and does the same. |
| once it sees a commit as late as any view that it has been in | Each mixer in turn is wiped, is shown the old view by the liar, and votes there a second time. |

What holds is narrower. Any number of mixers may be wiped if each sees such a commit before it votes again, and the lock on a commit is what makes that safe.
**One that votes before that counts as a liar for as long as that view can matter.** In practice an honest replica's first status brings it the commit.

## The simulation

A seed picks one of 23 mixes of a board and its faults, from one replica to seven, under both quorums. It picks a local or a wide network, disks that take 0.5 s a sync, or links of 2 Mbit/s with mixers at 256 kbit/s.
Statuses go through the real wire format, and share the links with batches and downloads. There are twelve kinds of liar, which know everything and assemble certificates that no honest member has seen.
Faults are partitions, one-way cuts, broken and stalled streams, old statuses that come again, power cuts, and the wipe or rollback of a whole disk or of its votes, batches or log alone.
Some runs begin from an earlier release's logs, and go back to that release after a first try. In others the operators begin new epochs in the middle of it all.

After the mending everyone must serve within 30 s, and from then on no voter may wait over 5 s. On slow disks and narrow links the limits are 120 s and 40 s. No flag excuses a failure. The faults keep within these assumptions, which are the protocol's:

- Beside a liar, a board of four keeps two honest replicas joined, and a strict board of six with two liars keeps three. A hearing needs them if the liars keep silent.
- Replicas die for good only after the others have rejoined, since the plain quorum lets no third one restart beside two that are down.
- An election without witnesses has no replica on a losing branch at its upgrade, since it needs all five logs. The generator made one at first, and the board rightly adopted nothing.
- A new election's liars begin after its first block. Two liars can keep that from being adopted, which loses nothing. An upgrade has its liar from the start.

Two scenarios lose more disks than the votes outlast, so they check only the logs and checkpoints: the issuers' guard, and the loss of every replica's batches.

At e429d038 the seeds from 2,000,000 to 2,033,999 ran in blocks of 2,000. Fifteen blocks passed, which is 30,000 seeds. Two stopped at a failure.

| seed | board | what failed |
| --- | --- | --- |
| 2020731 | six replicas, strict, two liars | a voter waited 5.1 s |
| 2025930 | seven replicas, a liar and two dead | a voter waited 5.3 s |

Neither was a fork or a halt. I guessed that failed views had doubled the timers, and that was wrong. A trace showed a single view of 4.5 to 4.9 s, whose leader lied or died just after the mending.
Partitions had been timed as a lag of 0.65 s, a view lasts six lags, and the lag fell only after two quick views. I tried two cures on the 2,300 seeds from 3,000,000, of which 1,848 have the limit of 5 s.

| the lag | the two seeds | waits over 2 s | mean of the longest waits on slow disks |
| --- | --- | --- | --- |
| falls after two quick views | 5.1 and 5.3 s | 2 | 5.3 s |
| **falls after one** | 2.8 and 0.6 s | 1 | 5.9 s |
| leaves out any time in which too few replicas are heard | 0.6 and 0.3 s | 6 | 5.7 s |

The last looks best on the two seeds, but it is no better on others, and it adds a rule. It could also keep the timers from ever growing, where replicas are always heard in bursts. So I took the second, which removes a condition.
With it, 69,434 new seeds from 4,000,000 passed before I stopped the run. The longest wait under the limit of 5 s was below 3.5 s. On the final core, at 71c1c854, all 100,000 seeds from 5,000,000 passed.
No timer can rule out such a wait altogether: after several partitions of 2 s, a liar's view may last 12.5 s once.

Another 24,000 seeds had passed at 3c5f8c89, which still had all the faults that the second reading found.

What it found in the core:

| how it showed | cause |
| --- | --- |
| No receipt at all, with four replicas voting, three signing, and mixers that sync in 0.2 s | A mixer held its status back during a sync, so as to send its vote with it. With views every 20 ms it was always syncing. It now holds back only if it has synced nothing since its last status. |
| A replica on 2 Mbit/s never caught up | It called for the mixers because it had no log, and their statuses and the replicas' took most of its link. One that fetches a long log now calls nobody, and sends and gets five statuses a second. |
| After a long wait, a board took over 5 s to resume | Replicas that rejoin get different floors, so the first to join led a view in which too few could vote, for 4 s. A view now passes at once while fewer than three have joined. |
| Every new epoch halted | A slip of a few minutes: a replica judged its own log with the old epoch's count of batches. |

No seed has shown a fork.

## Planted bugs

`make planted` plants 24 bugs in the core, and the simulation catches each, in 100 s of processor time. At first it missed eight of 24 within 200 seeds, since a fork needs several accidents at once.
So it now also checks the facts on which the proof rests, at each signature: the vote is on disk, the member has never voted in that view or a later one, it votes for no rival of what it helped to commit, and a mixer cosigns only what an honest replica signed.
Those hold across wipes, and break within a few seeds. Three more bugs needed a scenario of their own.

One I could not catch, and took off the list: a leader that still adds others' batches after its proposal has failed. The simulated liar's junk reaches everyone in the end, so the board goes on without that rule. A test in the core checks the rule directly.
The two stronger locks are caught by `TestLocks` in the core, and the one on a commit by the model too. No seed was tried against them.

## On real sockets and disks

The tests of `board/ledger` run whole boards on loopback: an election with stopped and wiped replicas, power cuts, upgrades with a losing branch, and a club that loses its votes.
`TestReleasedPolls` adopts the folders that each of the four released programs left. The fourth release's program, started on a folder that a replica has marked, stops and says that version 5 has voted there.
The code of the first three has the same check. These tests have no liar, and stand-ins for the blobs.
