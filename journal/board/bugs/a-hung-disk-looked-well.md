# A replica with a hung disk looked well

**Who found it.** A tester of the core, a model.

**How it showed.** One replica's disk took no more writes. Its `/healthz`, the status and the night watch all called it well, so operators who stopped two others halted the poll.

**Cause.** Only mixers asked how long their sync had lasted. The replica's gossip needs no disk, and went on.

**Fix.** After 5 s in one sync, a replica fails its health check and says so in its gossip. The others then count it as down. It does not test for lag, since slow disks must not keep the officer's end from closing the poll.

A mixer whose disk hangs already said so, but only once it had something to write. It now [has that every second](a-quiet-rollback.md) while the board is idle too.

**Test.** `TestAReplicaWhoseDiskHangsIsShownAsDown`.
