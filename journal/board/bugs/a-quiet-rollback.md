# A rollback that lost no entry ruined the two true disks

**Who found it.** A tester of the core, a model.

**How it showed.** Three replicas started from copies that held every entry, and members voted. The other two then started, ordered the same batches in another way, and said that the board had forked.

**Cause.** While five replicas ran, the mixers were shown checkpoints and no block. An idle board makes no checkpoint, so the three used old views again, and the two brought a higher certificate. The three then voted for a new order, since they compared only counts.

**Fix.** A replica shows the mixers its highest certificate once a second if that block is empty, so a rejoin begins near it. Full blocks are left out, since they would fill a mixer's narrow link, and their checkpoints do that work.
A replica also refuses a block that has another batch where it has committed one. Three stale replicas are more than the board outlasts, and the last second's views can still be used again. That can now halt the board, where it could have forked it.

**Tests.** `TestQuietRollback` and `TestNoVoteForAnotherOrderOfWhatIsApplied` both failed without the fix.

**Cost.** Each mixer of an idle board syncs up to five times a second.
