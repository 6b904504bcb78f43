# A starting replica could report a fork for a moment

**Who found it.** A tester of the core, a model, by reading. A tester of whole elections later saw the alarm twice, on busy cores, before this fix.

**How it showed.** Between reading its votes and taking its first step, a replica's state said that the board had forked. If the monitor looked just then, it would log that the election must be held again.

**Cause.** The state calls a checkpoint a fork if it lies within the log and has not been matched with it, and the first step did the matching. Reading the file `checkpoint` usually took that step at once.

**Fix.** The core matches them as it is made.

**Test.** `TestAReplicaReportsNoForkBeforeItsFirstStep`.
