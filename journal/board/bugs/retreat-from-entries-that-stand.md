# A replica in doubt retreated from entries that stand

This bug came with [the doubt about a snapshot](two-states-at-one-position.md), in 098059e. It was in no release.

**How it showed.** A tester of forks found it on real nodes, in 2 of 2 tries, with no liar. Four healthy replicas held a ballot in doubt. Three of them applied one more entry, which nothing could back, and then everything restarted.
The three retreated to before the ballot, one to an empty log. The other two then lost their disks, within the few seconds before the three had caught up again. The board stopped with "the log was once longer", and the ballot was only in three copies in `set-aside-*`. Nothing forked.

**Cause.** A replica retreated to the last step whose position it was sure of, and fetched the rest again only afterwards. In doubt, that step lies before its snapshot.
A replica that is not in doubt did the same after a restart, as the tester saw by reading. Its pledge does not move for steps that it learns to stand before it signs them, and it forgot their positions.

**Fix.** A retreat now keeps the longest checkpoint that the replica knows to stand. If it is sure of no position for that, it gives it one that no Raft entry has, and is in doubt. The log is then adrift.
That is nearly the state in which a liar's false snapshot leaves a replica, and the rules for signing are as before. A replica also logs when its doubt begins and ends, and the runbook says how to go on from `set-aside-*`. I tried that step once on real nodes, after a loss under the old rules, and voting resumed in 7 s.

**Tests.** `TestWitnessedAReplicaInDoubtGivesUpNothingThatStands` was expected to fail. `TestWitnessedVotingResumesThoughTwoLoseTheirDisksAsThreeRetreat` adds the lost disks, and `TestAReplicaKeepsWhatStandsThoughItHasForgottenThePosition` has the replica that is not in doubt.
On real nodes, the tester's script kept the ballot in 3 of 3 runs. Voting resumed 6 s after the disks were lost in two, and the other went on to a verified record with all six receipts.

**What failed.** The first version changed only the retreat, and halted the board in 10 of 250 seeds of a draft of `TestRandomRetreatsInDoubtHaltNothing`. The old rules passed those seeds. Each halt now has a scripted test, whose name begins with `TestWitnessedThreeThatHaveRetreated`.

| Halt | Cause | Rule that ends it |
| --- | --- | --- |
| 7 seeds, with one replica dead | Only one replica held the longest log, so those adrift found no second opinion on its snapshot. | They take it on one word while a peer is silent or left out. That [now holds for any doubt](two-victims-of-false-snapshots.md). |
| 3 seeds, with all five running | Three were adrift and two held the same log at its true position. Each side heard the witnesses vouch for its own log first, and went on from that. | An exchange passes over a log that is adrift if another has a position for it. |

The first of those rules then halted seed 11001404 of `TestRandomFalseSnapshotsHaltNothing`, which the old rules passed. A replica took the branch that it had just left from a liar's other victim, again and again. The source must now be in no doubt.

By reading, I also found that a real replica would take the index of a log that was adrift, which can lie far beyond the Raft log's end, for a sign of lost entries at its next start. It now passes over an index that has no term.

**The fix caused a bug,** which a tester of forks found on real nodes. When an exchange had chosen a log that was adrift, any older Raft log with a higher index seemed to have reached that goal. Three replicas that lagged and were then cut off went on from a log that lacked a receipt, and served its checkpoint until the link was mended.
The witnesses refused their branch, so nothing was lost, but it also happened on a sound board. Such a goal is now met only by itself, or by an entry from after the exchange. `TestAGoalThatIsAdriftIsNotMetByAnOlderLog` failed before.
On real nodes the three then served nothing until they had caught up, in 4 of 4 runs. The long runs of seeds came before this last change, and had not found the bug.

**Wrong guesses.** I first meant to give every such log the same position. Two replicas that knew of different checkpoints would then have applied one batch to different logs.
Retreating to another replica's log and position would let a liar choose both, and have its victims restart once for each invented entry. Not retreating unless logs conflict, or if three hold the end, would let one liar halt the board with an invented entry again.

**Limits.** A replica can keep only what it knows to stand. One that has lost its data learns that from its peers or the witnesses, and saves it with the first checkpoint that it serves. A board that cannot leave a replica out, such as one of four or six, retreats as before. It has no doubts, so that takes a split.

**Cost.** No format changed. A replica whose log is adrift needs a snapshot, though often one with no new entries, and may take that on a liar's word while a peer is silent or left out. It is in doubt then, as it was before.
A retreat in doubt still sets a copy of the log aside though nobody lied, which the judge counts against D24.
