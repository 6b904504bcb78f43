# A replica could be out of service for more than the promised 80 s

**How it showed.** A review of the tests doubted that the simulation held the 80 s against any lie that lasted longer. It did for one scenario only. I wrote a second, in which the same honest replica is left out four times,
as it is if a liar behaves only while that one is out. It failed at once.

**Cause.** A choice that works was kept for up to 80 s. The stall before it, and the replica's rejoin after it, came on top of that.

**Fix.** It is kept for at most 50 s, which leaves 30 s for both.

**Tests.** `TestWitnessedAReplicaThatIsLeftOutAgainAndAgainIsBackWithinThePromisedTime`, which forces the turns, since no lie that I know brings them about at will.
`TestRandomLongLiesKeepNoReplicaOutForLongerThanPromised` has a random liar change its plan for 81 s, and keep to one for 81 s more.

**Cost.** A liar that is itself left out is let back in after 50 s in place of 80, and can cause its pauses that much more often.
