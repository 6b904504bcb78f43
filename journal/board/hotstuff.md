# One published protocol for the board

The board wrapped Raft in eleven rules of our own. Raft assumes that nobody lies and that no disk forgets, so each rule patched one way in which that is false, and in the fourth release each
fix of a rule bred another halt. That release still lists a fork by two bad replicas and seven halts. The design is the limit, so `internal/server/hotstuff` replaces it by HotStuff-2
(Malkhi and Nayak, ePrint 2023/397), with the mixers as voters beside the replicas. The comment of its package `core` has the rules. [The checks](trials/hotstuff-checks.md) and
[what linking it found](trials/hotstuff-linking.md) have files of their own.

## Which protocol

| option | why not |
| --- | --- |
| PBFT, Jolteon, Simplex | Their view changes testify to past votes. A replica that may have lost its disk cannot sign that, and after a power cut every replica must. |
| Tendermint | The runner-up, with the same locks. Its heights and rounds complicate the floor of a rejoin, and a silent leader costs more steps. |
| CometBFT, SmartBFT | They fix the quorum above two thirds, so two of five replicas may not be down. |
| Entries inside blocks | At 60,000 entries a second a leader would send 576 Mbit/s. With batches, each replica sends 123. |

There are two quorums. The plain one is the record's: four replicas, or three and five mixers. The strict one needs five replicas in place of four, and so outlasts any two bad replicas.
It gives up voting with a replica and three mixers down at once. [Both cannot be had.](two-bad-replicas.md)

## Against the paper

I could not get the paper's text. I had its abstract, its authors' summary, and an implementation whose comments quote its figure of the steady state step by step. Against those quotations:

| the paper | here |
| --- | --- |
| A party votes for the first valid proposal of its view, if the parent's certificate is ranked no lower than its lock, and locks on that parent. | The same. |
| On the certificate of that view it locks on the block, and gives its second vote. | The same, also without a first vote of its own. |
| Votes go to leaders, who send threshold signatures on. | Votes go to all replicas, each of which makes the certificate. That saves two message delays, and five replicas can afford it. |
| A double certificate commits the block and its ancestors. | The same. Whoever sees it also locks on it, which only a member that missed or forgot its second vote needs. |
| A leader that enters without a double certificate waits for the others' locks. | It waits unless it has a certificate of the previous view, above which no lock can be. It also skips the wait after absent leaders, unless its own last proposal failed. |
| The pacemaker synchronises every few views. | Each view has a plain certificate of timeouts. |

Somebody who has the paper must still read the code against its proof.

## Decisions made while building it

**A base needs no stored rows.** The log does not show how many batches made it, so a liar could pair a true root with a false count, and whoever caught up from that would diverge.
A replica therefore votes only for a base that it has itself reached, or for the parent's. The plan was to sync a row for each batch with the log. They are kept in memory only, and a restart leaves the last,
which fits the two numbers that the log's file already stores. A leader whose last two proposals failed tries the parent's base, which every voter knows.
I also thought that a point would need a hash of all its batches. It does not: the lock already ensures that a parent extends whatever the voter has applied.

**Checkpoints match by asking.** Signatures count only on the very same tree. Signing every block's end fails when a replica misses a commit, or when blocks come faster than the mixers answer.
A window of 32 ends, each with a proof for the mixers, would make a status of 22 kB. Instead each replica holds on to one tree, its *ask*, until that stands, and the others sign it too.
The last four ends are signed unasked, so the usual case costs no further round.

**One rule guards the signing.** A replica signs only while its log extends the longest checkpoint that it knows to stand. A shorter one would be of no use, so this costs nothing, and it covers whatever an issuer shows later.

**Nobody is barred.** A leader that signs two proposals wastes its view, which it can also do by silence. Barring would have needed evidence in statuses, a file and a bound, and would not improve the worst case.

**Mixers are called when they can help.** At first a replica called them whenever a step took 100 ms. On a wide network with no fault, each mixer then got 204 kbit/s, and on narrow links all of its 256.
Now the time runs only once three replicas have signed, and a mixer that is not needed is shown no block. It gets 21 kbit/s at any load.

**Streams are pulled, not queued.** The driver asks the core for the next message whenever a stream has room, so no queue can hold stale data. A mixer has one status in flight and a replica six.
Batches in flight are what the link carried in the last 200 ms. Both ends of a stream remember its last six blocks and certificates, which are then sent as one byte.

**An author has one share waiting, not two.** With a liar that fed junk to each leader alone, over 2 Mbit/s, the median wait was 12.7 s and the longest 26.7 s, since small batches piled up faster than the leaders' own blocks took them.
With one share, later voters join one larger batch, and the figures are 1.5 s and 15.4 s. Receivers still hold two shares, so that a lag does not make them refuse.

**Every epoch begins by adoption.** A new election adopts an empty log, so the upgrade's code runs at every first start. Each leader proposes its own log. Proposing the longest or the shortest that it holds would let a liar spoil every view,
by showing a log to the leader alone. Leaders with short logs then wasted 4 s each, and an upgrade after a partition took up to 21 s. A replica whose own log will not do now says that it is not ready, and is passed over at once.

**A strict hearing is more than a quorum.** For five replicas any quorum will do. For seven, three stale replicas and a fourth would be a quorum with the mixers, and share only stale members with a quorum of six.
So the strict hearing must also meet the plain one's count, worked out with its own quorum. A test tries every size.

**A batch is good only in its epoch.** Authors number their batches by the view, so that the numbers rise across a wipe, and a replica drops a late batch whose number has been passed. Views begin again in a new epoch.
A leader could then have had an old batch ordered again, and all its author's new ones would have seemed late. Reading the code showed that, and no seed did.

**The lag falls faster than it rises.** Timers grow with the median of the last five times that a quorum took to sync a view. After a bad spell, a liar's view then lasted 4.6 s on a sound network. The last two samples then capped the median, and now [the last one does](trials/hotstuff-checks.md#the-simulation).

**A forger's batches are sampled.** A batch with one false proof is void, so nobody needs to know the culprit, but the checks of package `election` search for every one. After an author's first void batch, its batches are checked
in random samples of 1, 8, 64 and so on, until one fails. The verdict is the same. For 1,000 ballots with false proofs that takes 0.7 ms, against 34 ms on four cores. False credentials cost more to search, and were not timed.

**A range is a subtree.** The old download learnt of a false answer only at the final root, and gave each range 5 s. Now the 256 entries of a range come with their path to the root, and nothing has a deadline.
A second peer is asked once a range has taken twice the usual time.

## Size

The aim was a core of under 1,200 lines, and 3,000 with its drivers. That was missed. Without comments and blank lines:

| package | lines | of which |
| --- | --- | --- |
| `core` | 1,790 | about a quarter each for the votes, timers, rejoin and epochs; for batches and the log; for statuses and checkpoints; and for types, quorums and the node |
| `wire`, `stream`, `catchup` | 680 | |
| `hotstuff`, the driver | 630 | |
| `board/ledger` | 590 | |

The aim came from a prototype that had no signatures, checkpoints, bounds or epochs. I moved none of those out of the core to meet it, since the simulation runs only the core.
All told it is 4,600 lines with comments, and replaces about 6,900.

## Measured

`BenchmarkBoard`, which the real processes of `board/speed` have since replaced, ran five replicas and seven mixers in one process, on four cores of an AMD EPYC, with real signatures, sockets and syncs to one virtual disk. It has no TLS or HTTP, and the entries are made beforehand.
Each figure is one run of 5 s, from before the second reader's fixes, on a machine whose other cores were busy. In the last two columns a replica that takes no voters is stopped after a quarter of the run, and its connections close.

| suite | entries a second | cores used | p50, p99 (ms) | p99 with one stopped, strict | the same, plain |
| --- | --- | --- | --- | --- | --- |
| production | 3,000 | 2.6 | 36, 60 | 95 | 54 |
| production | 6,000 | 3.0 | 85, 132 | 185 | 83 |
| test, whose proofs are cheap | 6,000 | 1.2 | 26, 43 | 47 | 41 |
| test | 30,000 | 2.1 | 32, 61 | 149 | 48 |
| test | 60,000 | 2.8 | 37, 87 | 221 | 101 |

So the agreement itself carries 60,000 entries a second on under three cores for the whole board, and the voters' proofs are the limit. The goal of that rate with production proofs on 32 cores has not been measured.

`BenchmarkFetch` in `catchup` fetches and checks 12 million entries of 300 bytes in 7.3 s on the same cores, without storing or applying them. Over a link held to 2 Mbit/s it moves 1.99, and 1% of the bytes come twice.
In the simulation, a wiped replica on such a link took 72 s for a log that needs 43 s, since statuses and new entries share the link.

## Simulated waits

`go test ./internal/server/hotstuff/simulation -run Waits -v` prints these. They run from an entry's arrival to its receipt, under the strict quorum, with assumed costs: 2 ms a sync, and 3 ms and 7 µs an entry to apply.

| network | fault | p99, longest (ms) |
| --- | --- | --- |
| 2 ms round trip, 60,000 entries a second | none | 49, 52 |
| the same at 6,000 | a replica stops | 126, 171 |
| 40 ms, 200 Mbit/s, 6,000 entries a second | none | 188, 191 |
| | a replica stops | 468, 481 |
| | two stop | 526, 562 |
| | the worst of twelve liars, beside a dead replica and two bad mixers | 1,438, 1,587 |
| the same, with syncs of 0.5 s, at 500 entries a second | none | 4,546, 4,633 |
| 2 Mbit/s, mixers at 256 kbit/s, 50 entries a second | none | 349, 356 |
| | a replica stops | 1,602, 1,826 |
| | junk that only the leader holds | 10,301, 16,011 |

While the mixers are needed, statuses take all of a narrow mixer's link, and 6 Mbit/s of a fast one's.
