# A false snapshot left two pairs of replicas with different logs for good

**How it showed.** I found this by reading, while fixing [the false position](true-log-at-a-false-position.md), and then scripted it. Two replicas lag and hear only the liar, which gives them an earlier log at the true, latest position.
Once the network is mended it orders one more batch, and falls silent. The poll never resumed. Nothing forked, and no receipt was lost.

**Cause.** All four held the same Raft log, so each took the batch to be firm, and signed its result as a checkpoint. The two pairs had applied it to different logs. Neither could retreat, and neither had a third signer.

**Fix.** A replica in doubt takes nothing to be firm, except a finished log. It signs a checkpoint only of what is backed, so it can always retreat. It does not go back to a step that it reached in doubt, since it would part from the others there again.

**Test.** The case "an earlier log at the true position" of `TestWitnessedFourGoOnThoughALiarHadGivenFalseSnapshots` failed before, with and without a restart.

**The fix caused a halt,** which a tester of forks found. With three mixers down, two replicas restarted in doubt, and the last entry did not stand until another came. A replica in doubt now also signs a firm log that three peers have signed at one position,
and binds itself at their position. `TestWitnessedTheLastEntryStandsWithoutWitnessesThoughTwoRestartInDoubt` failed before.

**Can such a retreat give up entries that stand?** A tester of forks asked that by reading, since a replica in doubt goes back to before its snapshot, which may be an empty log. It can, and [that bug is open](retreat-from-entries-that-stand.md).
It never goes back past what it has signed as a checkpoint with its present data. So every signer of a standing checkpoint that has not lost its data still holds it, and the replica is no worse than one that lags.
The exception is a replica that signed, was wiped, and then caught up in doubt. A retreat undoes that catching up, so it is as good as stale until its doubt ends, which is usually at the next entry.
With no liar, it retreats only if another replica in the exchange has a log as long as all that it knows to stand. With a liar, a split could make it retreat in any case.
If every honest holder went back so, the witnesses' heads would stop the board, and the entries would be in the copies in `set-aside-*`.

**Cost.** With three mixers down, a replica in doubt signs a checkpoint only once it has heard three others sign the same log.
