# A liar beside a dead replica halts the board

This is partly fixed. The review of the third release found that the halt outlasted the liar, and that the runbook no longer said how to find it.

**What was fixed.** Each of these let a liar stop the three honest replicas.

| The liar | Now |
| --- | --- |
| starved one until it left Raft | It [goes back](left-raft-by-itself.md), also if the liar speaks to it alone, and a turn may leave the liar out while another is dead. |
| served two and signed nothing, so that only one complained | The two second that complaint. |
| left one with a false log that won every election | A leader drops its unapplied entries if two followers have applied others. |

The tests are `TestWitnessedVotingOutlastsALiarBesideADeadReplica`, `TestWitnessedThreeGoOnThoughALiarSpeaksOnlyToOneThatWaits`, `TestWitnessedALeaderBesideADeadReplicaThatIgnoresAnotherIsDeposed` and
`TestWitnessedThreeGoOnThoughALiarLeftOneWithAFalseLog`. With `-dead`, `TestRandomLiesPauseVotingOnlyAsPromised` failed 21 of 600 seeds with only some of these rules, and 6 of 600 with all.

**What is left.** A liar can give one honest replica a false goal, after which that one may have overwritten entries that it had acknowledged. It then counts as restarted, and needs three others to come back.
The liar can also leave one alone on a branch, or spoil so many exchanges that 30 s pass. The board goes on once the dead replica is started, and nothing is lost. `TestWitnessedThreeGoOnThoughALiarHadGivenOneAFalseGoal` is expected to fail.

Replicas alone cannot do better in general: to outlast one liar and one more that is dead, on a network that may delay messages, takes 3 + 2 + 1 = 6 of them. With five, the three that go on must treat the liar as a possible third, and two
such groups share only the liar. The witnesses make up for that [in signing](liar-and-partition-split-the-log.md), but a replica leaves a branch only for a backing, or in an exchange of four. The false goal alone could be mended by keeping the old entries until the goal is reached. That was not tried.

**Naming the liar.** Only a leader that gives out two logs leaves proof. Silence looks like a bad link, and a liar can choose to behave while an honest replica is left out. The runbook again says how to find it by stopping one replica at a time.

**Repeated pauses.** A deposed leader is now refused for twice as long each time with no cap that a poll could reach, and lone complaints grow rarer in the same way. The time for which a replica is left out in its turn keeps its cap of 80 s.
A liar that behaves only while a certain honest replica is left out looks exactly like that replica being the liar. So without the cap it could keep an honest replica out for good. With it, a liar can cause a pause about every 80 s, usually of about 4 s,
since the choice that worked is tried first.
