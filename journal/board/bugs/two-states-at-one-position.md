# A false snapshot left two pairs of replicas with different logs for good

**How it showed.** I found this by reading, while fixing [the false position](true-log-at-a-false-position.md), and then scripted it. Two replicas lag and hear only the liar, which gives them an earlier log at the true, latest position.
Once the network is mended it orders one more batch, and falls silent. The poll never resumed. Nothing forked, and no receipt was lost.

**Cause.** All four held the same Raft log, so each took the batch to be firm, and signed its result as a checkpoint. The two pairs had applied it to different logs. Neither could retreat, and neither had a third signer.

**Fix.** A replica in doubt takes nothing to be firm, except a finished log. It signs a checkpoint only of what is backed, so it can always retreat. It does not go back to a step that it reached in doubt, since it would part from the others there again.

**Test.** The case "an earlier log at the true position" of `TestWitnessedFourGoOnThoughALiarHadGivenFalseSnapshots` failed before, with and without a restart.

**The fix caused a halt,** which a tester of forks found. With three mixers down, two replicas restarted in doubt, and the last entry did not stand until another came. A replica in doubt now also signs a firm log that three peers have signed at one position,
and binds itself at their position. `TestWitnessedTheLastEntryStandsWithoutWitnessesThoughTwoRestartInDoubt` failed before.

**The fix also let a retreat give up entries that stand,** as a tester of forks first asked by reading and then showed. [That is fixed](retreat-from-entries-that-stand.md).

**Cost.** With three mixers down, a replica in doubt signs a checkpoint only once it has heard three others sign the same log.
