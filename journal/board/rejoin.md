# Rejoining after a restart

## The problem

Raft assumes that a disk remembers. Ours may be wiped, rolled back or damaged, two at once, and a rolled-back disk
looks exactly like a good one. A replica that has forgotten an acknowledgement can help elect a leader that lacks a
committed ballot. The library also panics on a follower whose log is shorter than it once acknowledged.

## Options

Each rejected option is kept as a source patch in `simulation/planted_test.go`, beside eight plainer bugs. The last
column is a seed on which the simulation caught it; all 14 are caught within 1,200 seeds.

| Option | What went wrong | Seed |
| --- | --- | --- |
| Trust a disk that is not empty | a rolled-back replica joined with 15 of 20 committed batches | 2 |
| Admit a replica when its marker is appended, not committed | a fork | 68 |
| After a power cut, take any report from each replica, with no agreement on nonces | joined with 15 of 20 | 2 |
| Go on when four of five have reported | committed entries were on none of the four | 10 |
| Report only what is known to be committed | joined with 61 of 62: an entry is committed before its holders know it | 14 |
| Continue in the best log's own term | two leaders in one term | 1139 |
| **A committed marker, or reports from all that name the same nonces** | nothing in 100,000 seeds | |

Binding each report to the asker's nonce alone is not enough either, by this argument. B is wiped and reports an empty
log. B recovers an entry from C. Then C is wiped and reports an empty log. The asker is stale too, so it concludes that
the entry never existed, though no more than two were stale at any moment. Requiring every report to name the same
five nonces proves that all five were out of Raft at one moment, and needs no coordinator.

The 100,000 seeds committed 19.8 million batches under 697,000 leaders, with 1.1 million snapshot restores, in
9 minutes on 8 cores. Nine seeds in ten have five replicas; the rest have 1, 2, 3, 4 or 7.

## What followed from it

- **The vote is never stored**, since every start spends it. Leaving it unspent survived 2,000 seeds, and may well be
  safe, since a marker's term already has a leader. It costs nothing, so it stays spent.
- **Repair needs no code of its own.** A damaged log is a short one, and every start already assumes that. Each record
  names the position before it, so any subset of records replays to a valid log.
- **The application owns the snapshot.** It stores the Raft position with its state and hands both back at the start,
  so there is no applied index to save apart from the data.
- **The library's snapshot transfer is not used.** Under load its newest snapshot is always ahead of the one just
  restored. The leader instead says how far back its entries reach, and the follower restores only while that is not enough.

## Election timers

The library draws its timeouts from `crypto/rand`, which no seed can replay, so followers' timers moved into our core.
That allowed a better rule. Simulated time from cutting off the leader to the next commit on a follower, 1,000 seeds:

| Timer | Round trip | Median | p99 | Worst | Needed a second term |
| --- | --- | --- | --- | --- | --- |
| random, 300 to 600 ms, as the library's | 0.5 ms | 320 ms | 489 ms | 536 ms | 0 |
| | 40 ms | 513 ms | 880 ms | 946 ms | 26 |
| **330 ms, then in turn, 70 ms apart** | 0.5 ms | 305 ms | 333 ms | 334 ms | 0 |
| | 40 ms | 496 ms | 528 ms | 531 ms | 0 |

With five real nodes in one process on loopback (AMD EPYC, 20 failures each), the next commit came 30 ms after a kill
(worst 36), 331 ms after a freeze (worst 390) and 5 ms after a clean stop (worst 7). At 40,000 entries of 200 bytes a
second, a batch proposed on a follower came back in 1.4 ms (p99 2.5). With all five sharing two cores with 16 busy
loops, 24 s at 6,000 a second saw no election (median 10 ms, p99 67).

## What failed

- A follower whose disk was stuck refused entries, fell behind, restored a snapshot, and did so again without end,
  queueing a record each time. A scenario found it; a restore now waits for the disk.
- One planted bug, serving a fetch from a log that does not contain the goal, was caught at seed 899. After an unrelated
  change it survived 3,000 seeds, so that had been luck. It needs a deposed leader with a long tail and a replica that
  asks just that one. A fault that sets this up now catches it at seed 23. The 100,000 seeds ran after that.
