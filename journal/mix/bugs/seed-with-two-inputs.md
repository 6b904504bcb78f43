# One restored snapshot gave a mixer's shuffle away

**How it showed.** The review of the third release found it. A mixer was resumed from a snapshot of its memory, and the mixer before it announced a list that differed in one element. The two outputs showed where that row went.
Also, six of seven mixers began their shuffle again from nothing after a crash.

**Cause.** A seed that was prepared during the poll could be sealed to any attempt. Columns and the output's chunks left before the attempt had a receipt. A shuffle by column stored no step.

**Fix.** Columns are deleted; the last commit that has them is b7a05b1. A seed is the hash of fresh bytes, the box and the attempt's number, and is dropped when that number is taken.
A mixer shuffles only once its own view of the log holds the attempt, so beginning and resuming are now one path. A custodian's seed hashes its input.
The nonce that seals a seed hashes the seed too, since a restored generator would repeat it.

**Tests.** `TestASnapshotOfAMixersMemoryGivesNoSecondOutputOfItsSeed` lost its half about columns, and now also fails if the snapshot's seed was never drawn.
`TestAMixerInTheMiddleThatIsKilledHalfwayRepeatsNoStoredStep` kills a real process, which then made one of its four steps. It replaces `TestARestartBeforeTheSealMeansFreshSeedsAndNoBlame`, which demanded the restart from nothing.

**Cost.** The hops no longer overlap, and each waits for one more entry to be logged.

**What remains.** Only the log ties a number to one input. A snapshot together with a forked board [still gave two outputs, which was fixed later](a-snapshot-and-a-fork.md).
