# An idle election rests

With no voter, an open election's 20 nodes took 0.55 cores and 930 MiB, and wrote 1.9 MB a second. Fifty such elections must share servers.

## The profile

| cause | share of the time |
| --- | --- |
| Go's scheduler and its monitor thread, going to sleep and waking, 17,000 times a second | half |
| 24 handshakes a second for the checklist, 20 for the conditions, and about 350 requests between nodes | a third |
| five views a second, 400 heartbeats, and a ping twice a second on each of 130 streams | a sixth |

No single job stood out. What costs is a waking, whatever it is for. So the jobs had to become rare, and those that remain had to fall on one moment.

## The design

The board decides when all rest, since it alone knows that nothing is waiting. A replica that has had no work for 5 s says that it is calm, and is patient from then on. Another slows down towards it only after hearing that, so no two ever disagree about a timeout.
When its calm ends, its timers start afresh. A voter who comes to a board whose leader has just died thus waits as long as before.

The other nodes hold one request open at a replica, which it answers when the rest ends. `wait.Rest` gives each periodic job a long period, and cuts that back at the rest's end. It does not run them at once, or the first voter would meet 120 handshakes.

At first a node stayed with one replica for the whole rest. But a node that is awake tries each in turn, so a liar had caught them all within five seconds, and could hold them through the close. They now move on after each answer.

**Views do not stop.** They pass every 2 s. Stopping them would save about 0.01 cores more, and need a new argument for the rejoin, since the mixers learn from empty blocks which views are used. With slower views no rule of safety changes, and the mixers lag by fewer views than before.
The simulation now rests too, and its quiet rollback runs through a rest. Views also show a hung disk, and that the board can commit.

**There is no rest while test votes time the close,** nor in the set-up or the count. A node that fails, returns or moves ends the rest, so only the first sight of a fault is later: by up to 4 s for a node that has stopped.

**Nor is there any while a monitor asks `/can-vote`.** At first there was, which [weakened a promise](../testing/trials/promises-of-the-seventh-release.md#the-answer-of-can-vote).

**A poll of version 6 does not rest.** Release 6 would refuse a calm status, and take the silence for a failure.

**The collector's headroom follows the allocations.** It was 128 MiB whatever the load, so each idle node slowly filled nine times its live heap with garbage.

**The timers' slack is 400 µs.** Go's monitor thread sleeps for 20 µs at a time after each waking, and the slack makes those sleeps longer. [An earlier try](one-beat.md) thought that the program must start itself again for that, but `AllThreadsSyscall` reaches every thread.

## Measured

The nodes ran on four cores of a busy machine. Each row is one run of 12 or 20 s, and the first three begin 8 s after the opening.

| | cores | private MiB | kB written a second | wakings a second |
| --- | --- | --- | --- | --- |
| before | 0.55 | 926 | 1,874 | 17,100 |
| with the rest and the collector's headroom | 0.19 | 664 | 358 | 3,700 |
| and a slack of 500 µs | 0.15 | 613 | 346 | 2,700 |
| as it is now, after a minute | 0.12 | 440 | 356 | 2,000 |
| as it is now, just after the result | 0.15 | 561 | 0 | 2,800 |

The slack's gain was measured only at rest. What remains is mostly a ping each second on each stream, and requests that are held open and renewed. A finished election is thus not free until its nodes are stopped.

## Rejected

| option | why not |
| --- | --- |
| Slower timers at all times | The review measured 0.27 cores, and every fault under load would be seen ten times later. |
| Each replica rests by its own clock, with no word to the others | One that a liar alone keeps awake would find all the others silent, and send them no batch. |
| One process for many elections | It would save the runtime's memory, but one election's fault would end them all. |
