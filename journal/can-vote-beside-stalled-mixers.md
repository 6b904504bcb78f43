# `/can-vote` said `ok` while the mixers that receipts needed could not write

**How it showed.** A tester of the core saw by reading that, with two replicas down and three mixers' disks stalled, a quiet poll would report no outage until a member tried to vote. A test confirmed it.

**Cause.** A replica probed a mixer by asking for its head, which comes from memory.

**Fix.** While receipts need the mixers, the probe asks the question that a witness [answers only if it can write](mixers-that-cannot-write.md).

**Test.** `TestAMixerThatCannotWriteCountsAsDownWhileReceiptsNeedIt` failed before.

**Cost.** With two replicas down, each mixer writes a small file every second even in a quiet poll, and one whose write takes more than about a second counts as down meanwhile.
While four replicas run, such a mixer still shows as up.
