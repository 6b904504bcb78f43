# `/can-vote` says `ok` while the mixers that receipts need cannot write

This bug is open.

**How it showed.** A tester of the core saw by reading that, with two replicas down and three mixers' disks stalled, a quiet poll would report no outage until a member tried to vote. A test confirmed it.

**Cause.** A replica probes a mixer by asking for its head, which comes from memory.

**A fix that was undone.** While receipts needed the mixers, the probe asked the question that a witness [answers only if it can write](mixers-that-cannot-write.md). A tester of forks found that the poll then never closed, even after the officer's stop,
if two replicas were down and the mixers' disks were merely slow, at 0.75 s for each sync. The probe's own write outlasted the 1.2 s for which a good answer counts, so each probe was an outage and began the grace period again. Members still got receipts.

**Why it is open.** A false `ok` does less harm than a poll that cannot close, and there was no time to test a second fix. That would test the disk in the background, and count only a write that fails or outlasts the time allowed for a cosignature.

**Test.** `TestAMixerThatCannotWriteCountsAsDownWhileReceiptsNeedIt` is expected to fail. No test in the repository has slow disks at the close.

**Cost.** Undoing the fix brought the false `ok` back, and saved each mixer a write every second while two replicas are down.

**In the fifth release** an idle board commits empty blocks, which the mixers must sync whenever they are needed. So the outage shows within 2 s, and the test passes. It now stalls the syncs, since a mixer keeps its file open and no longer minds a renamed folder.
