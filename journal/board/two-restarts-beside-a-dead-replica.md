# Two restarts beside a dead replica need five mixers

A tester of the core killed one replica and three mixers, and restarted two of the other four replicas together. Nobody voted until the mixers were back, with or without `--accept-risk`.
After the result, four replicas that restarted without the mixers did not serve it either. The documents said otherwise in all three cases.

**Cause.** Two replicas are too few to admit the restarted ones, so the four need an exchange, and that demanded five witnesses' heads whenever a replica was left out.

**The finished log is fixed.** A standing checkpoint that holds the result extends every other that stands, so a replica that has one needs no witness's answer. The tests are `TestWitnessedAFinishedBoardRestartsWithoutWitnesses`,
whose case of four failed before, and the end of `TestWholeElection`. It costs nothing.

**The halt during the poll is open, and cannot be fixed while every mixer is down.** Suppose that the two and the dead replica signed a checkpoint which the mixers cosigned, and that the two then came back with older disks.
The four see exactly what they see after two plain restarts. If they went on, they would fork the log with only two stale replicas, which is promised never to happen.
With four mixers up they could go on at the price of tolerating one bad mixer in place of two. That would weaken a promise about lost ballots to shorten a halt, so I did not try it.

`--accept-risk` does not help, since a new epoch signs nothing until five witnesses have cosigned it. The runbook now says so. Starting the fifth replica, with an empty data folder if need be, or five mixers ends the halt, and nothing is lost.
`TestWitnessedFourGoOnWithoutWitnessesThoughTwoHaveRestarted` is expected to fail.
