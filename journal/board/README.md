# The board

The replicas agree on one log, and the mixers vote with them and cosign it.

- The agreement is [one published protocol](hotstuff.md), which replaced [Raft with guards against a liar](lying-replica.md). [The replica](board.md) and [the witnesses](witnesses.md) stand around it.
- A node that may have lost its disk [catches up before it votes](rejoin.md), and [silence is never taken for consent](silence-is-not-consent.md) to go on without it.
- Entries are checked [many batches at a time](one-test-for-many-batches.md), and clients send [on one beat](one-beat.md). [A replica's cost for each device](replica-cost.md) and [its memory at 60 million members](state-of-sixty-million.md) were cut next.
- [A slow replica is passed over](a-slow-replica-set-the-pace.md), each round has [one author](one-author-a-round.md), and [an idle election rests](an-idle-election-rests.md).
- Two limits remain: [two bad replicas](two-bad-replicas.md), and [two restarts beside a dead one](two-restarts-beside-a-dead-replica.md).

## Measurements and trials

- [How HotStuff-2 was checked](trials/hotstuff-checks.md)
- [What linking HotStuff-2 found](trials/hotstuff-linking.md)
- [Liars and faults against the new board](trials/hotstuff-on-real-processes.md)
- [A second reading of HotStuff-2](trials/hotstuff-second-reading.md)
- [A second reading of the servers' last changes](trials/last-changes-second-reading.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
