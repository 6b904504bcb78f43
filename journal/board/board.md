# The board's replica

A replica must take 20,000 entries and 40,000 submissions a second on 8 cores, hold 12 million entries in 4 GiB, and still be
cheap enough at low load for a whole rehearsal to run on two cores. The figures here are from one 32-core AMD EPYC that other
work kept at a load of 30 to 100, so they are pessimistic, and each is from one run.

## What a replica stores

The question was where the spent credentials, the Merkle tree and the entries live.

| Option | Memory at 12 million entries | Disk beside the entries | Built |
| --- | --- | --- | --- |
| A key-value store for the state, beside tile files | small | about 150 bytes a ballot, by estimate | no |
| The whole tree in memory, leaf hashes on disk | 768 MB for the tree | 64 bytes a ballot | no |
| The log alone, with the tree in memory from groups of 16 up | 54 MB for the tree and offsets | 4 bytes a ballot | yes |

A database makes two stores that a crash can leave out of step, which is how etcd 3.5.0 lost writes. With the log as the only
state, Raft's position sits in the same commit slot as the root, and one sync covers both. The root also settles a torn write:
a slot whose root does not match the entries is passed over for the other.

Dropping the four lowest levels of the tree began as a saving of memory, and turned out to be the defence against flipped bits.
A proof has to read its entry's group and hash it anyway, so every byte that is served has just been compared with memory. A proof
takes 1.6 µs among 100 neighbours, and 37 µs alone (`BenchmarkProve`).

With 6 million synthetic claims and ballots (119 and 209 bytes) and 8 cores:

| Measure | Value |
| --- | --- |
| The log on disk | 332 bytes a ballot |
| Live heap, with the roll and the spent credentials | 805 MB |
| Peak resident memory under Go's default collector | 1.73 GB |
| A start: hashing the file, then the replay | 3.6 s + 12.4 s |
| Export from the data folder, 94,000 files | 11 s |

The price is the start. I expected 4 s, guessing 300 ns for each entry applied. It is nearer 800 ns, nearly all of it cache misses
in the table of credentials and the array of claims, on one goroutine. Reading and hashing ahead of it took the whole start from
23 s to 16 s, though the machine was also less busy. A snapshot of the state would be faster, but it is a second store again, and
the other replicas serve voters meanwhile.

A damaged log is fetched again whole. Repairing one bundle in place would be quicker, but it needs a path of its own that would
almost never run, while the whole fetch is the path that every wiped replica takes.

## Which sizes get signed

Replicas sync at different moments, so if each signed only what it had just synced, a quorum might never name one size.

- The leader could pick the sizes. That adds a round trip, and a slow leader's disk then delays every receipt.
- Each replica can sign after every Raft batch, since those sizes are the same everywhere.

The second needs no coordination. Signing costs a fraction of verifying, so a replica signs every size and verifies only the
largest that has a quorum: together 4 to 7% of its CPU. A replica answers under the others' signatures if its own disk is slow.

## Where the CPU goes

At low load nearly all of it is the fixed cost of batches. A first profile at 600 voters a second showed a full core for each
replica: 41% in checks, of which two fifths were pairings, and 20% in system calls. Each replica ran two pairings every 10 ms,
one before proposing its own few ballots and one before applying everyone else's.

| CPU of one replica, over 10 s of a rehearsal | 600 voters a second | 2,000 |
| --- | --- | --- |
| Check every entry before proposing it (commit "Add the board replica") | 1.03 cores | 1.11 cores |
| Check ballots only before apply (commit "Leave a ballot's check to apply") | 0.84 cores | 1.10 cores |

At 2,000 the machine was saturated and batches grew by themselves, so the gain showed in the wait instead, with a p50 of 271 ms
against 139 ms; the other load differed between the runs, so that is weak evidence. The early check protected nothing: intake nodes
stop forged ballots, and one that lies could send its forgeries to all five replicas anyway. Claims keep it, since issuers do not
check them and they need no pairing. From the two rates, a voter adds about 190 µs to each replica.

Checks first cut a batch into runs of at least 128 entries of both kinds, so that at 3,000 voters a second one core did all the work
while seven idled. Ballots and claims now get batches of their own, of at least 48, which adds no pairing until there are 96 ballots.

Retries and the three issuers' copies of a claim share a *ticket*, found by the entry's bytes, whether they come from a client or from
Raft. A test counts exactly one check for each claim on each replica.

A rehearsal of the fault workload on two cores once stood still for minutes. The replicas had lost their leader for want of CPU, and
went on checking claims, and checking them again as their tickets expired just before each retry. Nothing is now checked while there
is no leader, a ticket outlives its submission, and proposals are repeated with a doubling delay.

## Refusals from a replica that lags

A look at the local state refuses junk for free, but a replica that is cut off would call a fresh code old, or an open poll early.
Sending every such entry through Raft would be right, but lets junk fill the write-ahead log. Instead one random non-entry a request
goes through Raft, in a batch that was leaving anyway, and the refused entries are looked at again once it has been applied.

## Entries from other replicas

Checking 12 million fetched entries takes many minutes, and a replica that waited for that would be missing from the quorum meanwhile.
Taking them on the leader's word would let a leader slip an entry past two wiped followers. So a snapshot carries the latest
checkpoint: what a quorum signed is checked later, and the rest at once. The later check needs a second state, because the first
drops the roll's keys at the last call; that costs up to another 800 MB while it runs.

Fetching 12 million entries from a single replica at the default 48 MiB/s, and replaying them, took 60 s. That run also showed that
the replicas to fetch from were chosen only once, at a moment when none had joined. They are now chosen for every window.

## Readers

Two hundred readers can fill a 1 Gbit/s link, and Raft's messages then queue behind them. One shared rate would let them starve the live
checker and the voters who fetch keys, so each of the three has its own. In `BenchmarkVoters`, at 3,000 voters a second, the board's
share of the wait had a p99 of 84 ms alone and 109 ms beside 200 readers. That is on loopback, so it tests the cores and not a link.
