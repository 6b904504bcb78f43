# Liars and faults against the new board

[HotStuff-2](../hotstuff.md) had run only in a simulation and in one process. This is its first trial on real processes, by someone who wrote none of it, and the design of the liars and of the health reports that the trial needed.

## A liar must prove that it lied

The old liar called an order done when it had changed a message. Now a false proposal can be overtaken by the true one, which every replica passes on, so that would show nothing.
A lie is done when a peer signs a vote for the rival block, and a censorship when a peer signs that view's timeout. A forgery is done when peers have taken, or hung up on, all nine kinds of false status, and have taken the stray batch.

The liar is a real replica behind a relay that reads, changes and signs its messages. It therefore shows every certificate that it has, and is too honest to fork anything.
For safety the judge runs a replica twice. Both such scenarios have a control under the plain quorum, and both controls fork the log, so their passes under the strict quorum mean something.

A censor could propose empty blocks, but in a quiet poll that is what an honest leader does. It gives out no proposal at all, which also costs the most time.

## When to say that data is lost

`State.Lost` is true whenever a replica is behind, so it flickers, and it lasts all through a long download. A replica speaks of a loss only after 5 s in which it was behind, heard three replicas, got no range, applied nothing and saw no commit.
I first inferred a fork from the sizes of the log and of the longest checkpoint. A stalled disk after a download looks the same, so the core now says when a checkpoint contradicts the log.

## What the trial found

| fault | cause | after the fix |
| --- | --- | --- |
| One liar stopped the board for 18.5 s, and a voter waited 29.6 s. | An author's batches were sampled only after its first void one. Its first false credentials were searched for every culprit. Now every run of batches is checked in samples of 128, 1,024 and so on. I have not timed what that costs honest runs of over 128 entries. | 0.6 s and 1.3 s |
| After the true disks were found, the board stood still for 25 to 30 s more, in 2 of 7 tries. No limit was broken. | A start loaded every batch that the write-ahead log's files still held. The core took them all for pinned, and refused each block that added one, until a leader had failed twice at 4 s a view. A save now records its oldest needed batch. | under 5 s in 7 of 7 tries |
| The status always named the first running replica as the leader. | A stand-in survived a merge. I noticed only because `faults` hit b1 every time. | It names the view's leader. |
| Mixers with stalled disks were shown as up. | They still answer a probe. | They are named by their silence. |

For the second I first suspected the timers, and then the issuers' answers. Twenty-four simulated seeds of the same faults all recovered in about 1 s. Printing each long view's state on real processes showed replicas that held everything and still did not vote.

Two things are not faults of the board. After two outages in a row, the Go client's pauses kept a few voters waiting for over two minutes, long after voting had resumed.
And with no fault, at 60 voters a second, the median wait here was 0.25 s. I did not find out how much of that is the shared disk.

## Changes to the judge's checks

| before | now |
| --- | --- |
| A leader that holds up the board is deposed within 30 s. | No voter waits over 5 s in the 35 s for which the trick lasts. The limit of 30 s on a shut-out stays too. |
| No honest replica is barred. | No honest replica or mixer is accused of breaking the protocol. |
| If voting does not resume after a lie, which already fails the run, one command resolves the split. | Voting must resume. There is no such command. |
| The order takes effect, while the liar leads or follows as asked. | Peers show that it took effect within 5 s, and at least three times. Every liar both leads and follows. |
| In the first case of `stale`, nobody may say that the log was once longer. | They may, as in its second case. One holder is wiped and two are cut off, so it is true, and the check always allowed it when the holders are out of reach. |

## The runs

Each had four cores of a busy machine and a shared disk, unless it says otherwise. In all of them but the first nine and the last, "the leader" was the first running replica.

| code | scenario | verdict |
| --- | --- | --- |
| a working copy just before bdca5be6 | `twins-two`, `twin-stale`, `liars-two`, `forger`, `three-lost-one`, `no-mixers-strict` | held |
| | `liar-dead`, `halt-as-leader-dead` | held; the longest waits were 2.7 s and 1.9 s |
| | `slow-disks` | held; with stalls of 0.5 s the longest wait was 4.0 s, and 6.2 s beside a dead replica |
| 7f99e984 | `control-stale`, on two cores | forked, as it must |
| | `control-two`, on two cores | **blind**, with D26 and D47 broken. Its cores were full 96% of the time, and one side saved nothing. Two replicas that were cut off said that entries were missing. |
| | `three-lost` | held, with the stall of 30 s |
| | `halt-as-follower` | **broke D78**, by the forged ballots |
| | `stale` | **broke D26**, by the last row above. |
| | `twin-split-4`, `power`, `false-witnesses`, `dripping` | held |
| that, with the first two fixes | `halt-as-follower` | held; the longest wait during a trick was 2.0 s for the crowd |
| | `control-two` | forked, as it must. It also reports a missed set-up, since b5's side had stopped saving ballots. |
| 654cff5a | `liar-overload`, `liar-cut-two`, `liar-stale`, `forger-dead`, `no-mixers`, `twins`, `three-lost-late` | held |
| | `faults` | held, but overloaded throughout: with no fault the median wait was 8.7 s at 500 voters a second, and the disk was slow 32% of the time |
| 0b295696 | `stale` | held |

Four more runs were throwaway scenarios that I aborted on purpose: two repeated the found disks, before and after the fix, and two sampled the leader.
