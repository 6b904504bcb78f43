# A replica in doubt can retreat from entries that stand

This bug is open. It came with [the doubt about a snapshot](two-states-at-one-position.md), in 098059e.

**How it showed.** A tester of forks found it on real nodes, in 2 of 2 tries, with no liar. Four healthy replicas held a ballot in doubt. Three of them applied one more entry, which nothing could back, and then everything restarted.
The three retreated to before the ballot, one to an empty log. The other two then lost their disks, within the few seconds before the three had caught up again. The board stopped with "the log was once longer", and the ballot was only in three copies in `set-aside-*`. Nothing forked.

**Cause.** To drop an end that may be invented, a replica goes back to the last step whose position it is sure of, which lies before its snapshot. It fetches the rest again only afterwards.
So it is stale until its doubt ends, though `/healthz` and the status show it as up. In a quiet poll that can last without limit.

**A replica that is not in doubt** may do the same, as the tester saw by reading. I agree by reading, and have no test. Its pledge does not move for steps that it learns to stand before it signs them, and it forgets their positions at a restart.
It retreats only if the logs really conflict, though. The replicas whose signatures first made those steps stand are bound to them, and keep them unless they lose their data.

**Why it is open.** I considered three changes, by reading, and tried none.

| Change | What is wrong with it |
| --- | --- |
| Keep the part that stands, still in doubt. | That is the right fix, and not a small one. A replica needs a position for the end of its log, and after a restart it knows none between its last sure step and its tip. |
| Do not retreat if no other log conflicts. | An invented end conflicts with no log either, so one liar could halt the board again. |
| Do not retreat if three hold the end. | Two in doubt would still give up entries that stand, and three can hold an invented end. |

**Test.** `TestWitnessedAReplicaInDoubtGivesUpNothingThatStands` is expected to fail. It plants the doubt, and shows the retreat but not the lost disks.

**Cost.** The rules did not change. The promises now say that a replica in doubt is stale.
