# Replicas whose clocks differ ended a turn at different times

**How it showed.** The random seed 10003356 with a liar missed the simulation's 25 s for all four honest replicas to serve at once. No promise was broken: voting resumed 2 s after the healing, and paused once more for 4 s.

**Cause.** A turn that left out an honest replica worked, and was kept for 10 s of each replica's own clock. The simulated clocks differ by up to 60%, and the leader's was the slowest.
For 3 s it alone still ignored that replica, which took that for neglect and complained, as the liar did too. The leader was deposed, the election was slow, and the next turn left out a second honest replica for 10 s.

**Fix.** Once half of the time has passed, a replica lets the other back in as soon as two peers have done so. The one that is left out does not count, so one of the two is honest.

**Test.** `TestWitnessedFourServeAgainSoonThoughTheirClocksEndATurnAtDifferentTimes` now scripts the case in place of replaying the seed, and failed before.

**Cost.** A liar is let back in by the second fastest clock, where it was by each replica's own.
