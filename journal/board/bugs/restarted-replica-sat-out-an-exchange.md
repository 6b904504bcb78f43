# A restarted replica sat out an exchange, and the poll halted

**How it showed.** In two ways. In the random seed 10028427, two replicas that lagged needed the restarted one to catch up first, as the second opinion on a snapshot.
And a tester of forks had one replica dead, one with a hung disk and one restarted. The poll halted, where 04ec118 had resumed in 18 s.

**Cause.** To spare four replicas an epoch, a change had the restarted one wait for a marker while the others went on. A marker needs three others that can write, and neither case had them.

**Fix.** e0b0f17 took that change back, so the restarted replica takes part in the exchange.

**Tests.** `TestWitnessedThreeGoOnBesideAHungDiskThoughOneOfThemRestarts` fails at 61abf85, and passes since. The tester's run on real nodes now resumes in 9.5 s. A replay of the seed also failed before, and was deleted when a change to the messages gave every seed another course.

**Cost.** Four replicas of which one restarts in a stall begin an epoch, and [halt if the mixers fail just then](left-raft-by-itself.md).
