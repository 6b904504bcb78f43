# A snapshot forgot envelopes

**Found by.** It was a known limit of 5.0.0, which a tester of the registrar, a model, reproduced.

**How it showed.** With `keys/` and `roll/` taken back together, three of five envelopes were lost. `roll accept-copy` said that the folder had all its changes.

**Cause.** The count of envelopes went back with the machine.

**Fix.** The last `paper mark` asks for a hand count before it shows its own total, and stops if they differ. That also catches a bureau's file that nobody was given. If `roll accept-copy` finds nothing amiss, it asks whether there was a snapshot, and then nothing is recorded or marked until `paper numbered`.

That left out a script that gives `--yes` and no count. So the desk also leaves a sealed note of its last envelope with the replicas, and never replaces one whose envelope it lacks. A book that lacks that envelope marks and attests nothing before a hand count, whatever the flags.

**Test.** `TestASnapshotLosesNoEnvelopeUnnoticed`, `TestASnapshotLosesNoLateEnvelopeUnnoticed`, `TestReleasedEnvelopesAndKeyedPapersAreAllCounted` and `TestReleasedPracticeKeyingDoesNotCount`.

**Cost.** Each envelope takes two requests to each replica, for which the clerk waits at most two seconds. The replicas learn when envelopes are recorded.

**A limit.** The note shows nothing if the replicas lose it too, as in a club whose whole machine went back. Only the hand count does (`TestASnapshotLosesNoEnvelopeThatTheReplicasForgot`). [Two other gaps](an-envelope-that-no-replica-knew.md) are closed.

**Not chosen.** A count on the log would make the desk need the board. To demand the count of every script would stop each that was written for 5.0.0.

**What a tester then found.** An envelope whose member has since voted online cannot be scanned again, so the true count was refused. The refusal now says to leave those out.

**Since replaced.** The note at the replicas is gone. [The registrar's journal](../../registrar/registrar-journal.md) has every envelope, and the test that was expected to fail passes as `TestASnapshotLosesNoEnvelopeThatNobodyCounts`.
