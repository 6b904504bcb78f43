# With `receipt_quorum` 4, a liar alone could split the log for good

**How it showed.** It was suspected by reading, after a tester of forks had found [another split with that quorum](liar-and-partition-split-the-log.md). I then scripted it, on a sound network.
The liar has all four followers hold a batch, and lets one apply it. In its next term it replaces that batch for the other three. The poll never resumed. Nothing forked, and no receipt was lost.

**Cause.** Four replicas agreed on each batch, so both sides signed their branch as a checkpoint, and neither could retreat. With a bare majority the three get a backing, for which the fourth leaves. With a quorum of four that needs the fourth's own signature, or the liar's.

**Fix.** On such a board no step is firm. A replica signs a checkpoint only after it has seen four provisional signatures on it, which it keeps and shows as a backing. Two such backings of one round cannot conflict, and a replica leaves its branch for a later one.
This is the second phase of Tendermint and HotStuff. The witnesses still have to cosign each epoch's restart entry. The argument for safety is that of any backing, and nobody but its author has checked it.

**Tests.** `TestWitnessedASplitOfTwoFirmBranchesEndsThoughReceiptsNeedFour` fails without the fix. `TestRandomLiesHaltNothingThoughReceiptsNeedFour` brings that quorum into the random runs, which had only ever used a bare majority. With the fix, 3,000 of its seeds passed, and so did 6,000 of the usual seeds with a liar and that quorum.

**Cost.** With such a quorum, each receipt takes one more sync at each replica and one more exchange of signatures. I did not measure that. Boards with a bare majority are unchanged.

**The fix caused a halt.** A provisional signature names a position, and a replica that has started knows only a later one for its last entry. I saw that two against two would then wait for the next entry, and wrongly took that to be too rare to mend.
A tester of forks brought it about in three of three tries, with one replica dead. A replica that has waited a second now signs its last entry at its present position, which all come to share.
`TestWhereReceiptsNeedFourAStalledReplicaSignsItsLastEntryWhereItIsNow` failed before. The tester's case now ends within 2 s on real nodes.

**What would not work.** The lone replica cannot leave on the word of the other three. Two of them may be liars, and its branch may then stand, which is the very case that this quorum is chosen for.
Asking the witnesses for every backing would halt such a poll whenever three mixers are down. `--resolve-split` stays allowed there, since refusing it once left a halt with no way out.
