# A liar kept two replicas out of a finished board at once

This is open. The random seed 10207865 with a liar misses the simulation's 30 s for three of the four honest replicas to serve. No promise is broken: the log was finished, two honest replicas served it after 18 s, and all four after 32 s.

**Cause.** After a restart of all, the first turn that worked left out an honest replica, and the liar won its election. It ignored a second, whose lone complaint takes 20 s to depose it. The first was not heard until its 10 s were over.
During a poll the replicas end such a turn if nothing comes to stand. In a finished log nothing is waiting to.

**Why it is open.** The replicas could end a turn at any complaint. That would also let the liar back in whenever an honest replica complains of an honest leader, and would have saved only a few seconds here. I did not try it.

**Test.** `TestWitnessedThreeServeAFinishedLogSoonThoughALiarIgnoresOne` replays the seed, and is expected to fail.

**Cost.** None, since nothing was changed.
