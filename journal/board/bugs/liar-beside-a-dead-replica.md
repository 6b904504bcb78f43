# A liar beside a dead replica halts the board

This is partly fixed. The review of the third release found that the halt outlasted the liar, and that the runbook no longer said how to find it.

**What was fixed.** Each of these let a liar stop the three honest replicas.

| The liar | Now |
| --- | --- |
| starved one until it left Raft | It [goes back](left-raft-by-itself.md), also if the liar speaks to it alone, and a turn may leave the liar out while another is dead. |
| served two and signed nothing, so that only one complained | The two second that complaint. |
| left one with a false log that won every election | A leader drops its unapplied entries if two followers have applied others. |
| gave one a false goal, so that it overwrote what it had acknowledged, and counted as restarted | A replica keeps the term and entries with which it left Raft, and goes back with those. It gives up a goal at each new turn. |

The tests are `TestWitnessedVotingOutlastsALiarBesideADeadReplica`, `TestWitnessedThreeGoOnThoughALiarSpeaksOnlyToOneThatWaits`, `TestWitnessedALeaderBesideADeadReplicaThatIgnoresAnotherIsDeposed` and
`TestWitnessedThreeGoOnThoughALiarLeftOneWithAFalseLog`. For the false goal they are `TestWitnessedThreeGoOnThoughALiarHadGivenOneAFalseGoal`, which was expected to fail until then, `TestWitnessedAFalseGoalDoesNotSpoilTheLiarsTurn` and
`TestWitnessedAReplicaThatGoesBackIntoRaftHasAllThatItAcknowledged`. The old entries are put back only when the replica goes back into Raft. Putting them back whenever a goal is given up would undo an honest replica's long fetch at every turn.
They cost as much memory again as its unapplied entries, while it is out of Raft.

With `-dead`, `TestRandomLiesPauseVotingOnlyAsPromised` failed 21 of 600 seeds with only some of these rules, 3 of 600 without the last, and 1 of the same 600 with all. It failed 3 of 1,500 further seeds.

**What is left.** The liar can have one honest replica apply a batch that the other two then go on without. The board goes on once the dead replica is started, and nothing is lost.
`TestWitnessedThreeGoOnThoughALiarHadLeftOneOnABranchOfItsOwn` is expected to fail. The liar can also spoil so many turns that 30 s pass before its own comes.
`TestWitnessedThreeGoOnInTimeThoughALiarKeepsLeadingOneOn` is expected to fail for that. It began as a case of the test of the false goal, and was wrongly given 60 s after it had missed 30.
A turn lasts 5 s there, since the two who follow the liar give it its chance first. Leaving out a deposed leader first would not help, since a turn needs all three wishes, and the third replica does not know who led.

That replica could safely retreat. But its provisional signature may be part of a backing, with the liar's and the dead replica's, so it may sign the other branch only in a later round. That takes a new epoch, and the retreat is a restart,
after which only two of the three are known to have forgotten nothing. An epoch that three could begin would need a new argument for safety, and I did not build one.

Replicas alone cannot do better in general: to outlast one liar and one more that is dead, on a network that may delay messages, takes 3 + 2 + 1 = 6 of them. With five, the three that go on must treat the liar as a possible third, and two
such groups share only the liar. The witnesses make up for that [in signing](liar-and-partition-split-the-log.md), but a replica leaves a branch only for a backing, or in an exchange of four.

**Naming the liar.** Only a leader that gives out two logs leaves proof. Silence looks like a bad link, and a liar can choose to behave while an honest replica is left out. The runbook again says how to find it by stopping one replica at a time.

**Repeated pauses.** A deposed leader is now refused for twice as long each time with no cap that a poll could reach, and lone complaints grow rarer in the same way. The time for which a replica is left out in its turn keeps a cap, [now 50 s](left-out-for-the-whole-80-s.md).
A liar that behaves only while a certain honest replica is left out looks exactly like that replica being the liar. So without the cap it could keep an honest replica out for good. With it, a liar can cause a pause about every 50 s, usually of about 4 s,
since the choice that worked is tried first.
