# False snapshots for two replicas halt the board

This bug is partly fixed, and open.

**How it showed.** The suite runs 30 seeds of `TestRandomFalseSnapshotsHaltNothing`. We ran some thousands, to try [another fix](retreat-from-entries-that-stand.md), and five failed both with and without that fix.
In each, the network had cut two lagging replicas off from the other two, and the liar gave both a false snapshot and fell silent. In seeds 20021, 21332 and 11000388 voting had not resumed after 230 s.
In 11000429 it resumed after 43 s, and in 11001765 the board stalled again before the doubts had ended. Nothing forked, and no receipt was lost.

| Cause | Fix |
| --- | --- |
| Only one replica had applied the last entry. The victims needed its snapshot, which the fourth could confirm only after three were in Raft. | A replica in doubt that is out of Raft takes a snapshot on one word, while a peer is silent or left out. The source must not be in doubt. |
| The victims held different logs at one false position. Each seemed to contain the other's position, so the exchange chose one of their Raft logs. | Two such replicas no longer bear each other out. |

**Tests.** `TestWitnessedTwoVictimsOfFalseSnapshotsDoNotHaltTheOtherTwo` replays seeds 20021 and 21332, which failed before. The other three seeds pass too. All of this was tried only in the simulation.
The first rule also rescues two scenarios that used to catch planted bugs in confirming a tree alone, so `TestATreeAloneIsConfirmedOnlyByOrForAReplicaInDoubt` now catches those.

**Cost.** While an honest replica is down or left out in its turn, a liar can give a replica that is already in doubt another false snapshot.

## What is still open

Of 6,500 seeds on the final rules, only 31168 still halts, for more than 230 s. It did before too. One victim holds the longest log at a false position, and the other has a branch of its own, at a position just beyond that.
The witnesses' answers reach the first victim soonest, so its log is the only longest one that has been vouched for. I take it that each exchange therefore chooses among the victims' Raft logs, but I did not trace the seed further.
`TestWitnessedFourGoOnThoughTheWitnessesFirstVouchForAFalsePosition` is expected to fail. No remedy for the operators has been tried.

**The attempt that I left out.** An exchange could pass over every replica in doubt whose log another holds without doubt. That ends this seed's halt.
But with no liar, replicas in doubt may be the only ones in the exchange that hold some committed Raft entries, and the rule would drop those. There was no time to try it on enough seeds.
