# Replicas whose clocks differ end a turn at different times

This is open. The random seed 10003356 with a liar misses the simulation's 25 s for all four honest replicas to serve at once. No promise is broken: voting resumed 2 s after the healing, and paused once more for 4 s, and no replica was out for more than about 16 s of those 25.

**Cause,** as I read the trace. A turn that left out an honest replica worked, and was kept for 10 s of each replica's own clock. The simulated clocks differ by up to 60%, and the leader's was the slowest.
For 3 s it alone still ignored that replica, which took that for neglect and complained, as the liar did too. The leader was deposed, the election was slow, and the next turn left out a second honest replica for 10 s.

**A likely fix** is for a replica to let the other back in once two peers have done so. I did not try it, since any change to the turns would have voided the run of 100,000 seeds that was under way, with no time for another.

**Test.** `TestWitnessedFourServeAgainSoonThoughTheirClocksEndATurnAtDifferentTimes` replays the seed, and is expected to fail.
