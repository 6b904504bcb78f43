# A second reading of the servers' last changes

These changes were read again just before version 5. The reading found no fault. It ran no test, so each row is an argument.

| change | why it holds |
| --- | --- |
| Window sums from any replica | Each pass draws new factors after its answer has come, so one try says nothing of the next. Every later answer needs two passes. Only a full weighing rejects. |
| The last mixer decrypts ahead | It takes the path that the others took already, which has no sink. Decrypting still waits for the chain and for any seal. |
| Reading the log before an attempt | It only adds a wait. The seal still binds a seed to its statement. |
| Enclosed chunks | The reader hashes each itself, bounds its length, and counts it against the peer's quota. |
| Fewer syncs of the folder | A file counts as named only after a sync that began after its rename. A replaced file starts afresh. |
| Signatures by tables | As in `crypto/ed25519`, the response must be canonical, and the commitment is compared as bytes, with no cofactor. |
| Plans and deadlines | The plan is dropped wherever the status is. In one run, each link restarts a deadline once. |
| Fronts | One replica cannot declare an outage, and the rate of newcomers grows with time alone once the line is empty. |
| Paper | A claimed slot is still refused, and a registrar lists a slot once. |

One gap stays. `TestARestartAmongManyBoxesRepeatsNothing` also passes if a mixer resumes an attempt before it has read the log, so it does not guard that wait. The sixth release added `TestAMixerThatRestartsDoesNotRepeatAFinishedShuffle`, which fails without it. A first form held back one bundle of the log, and passed either way, since a reader fetches many bundles as one.
The page's test "the claim goes to the line that called" was also seen to fail without its fix.
