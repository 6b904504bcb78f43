# A replica's cost for each new device

## The problem

On busy hosts, five replicas of 4 cores held about 3,100 [new devices](../voting/new-devices.md) a second. At 3,000 they had no room for an outage's backlog, or for a dead replica's members. A cut of about 30% was needed. **This work found about 10%.**

## Where the time goes

This is one replica with 600 devices and 6,000 entries a second, from a profile of its process and one of a whole machine.

| work | cores |
| --- | --- |
| the kernel and the network's tunnel: 26,000 packets and 57 MB a second | 1.5 |
| HTTP/2 and the handlers: nine requests a device, in five rounds | 0.7 |
| checking claims and ballots | 0.4 |
| TLS handshakes | 0.3 |
| consensus, the disk, readers and the collector | 0.4 |

A device took 36 packets. Between two and eight of them are window updates that Go's client sends as it reads the page. They were left in, since a real link's small packets would add many more acknowledgements.

## What was kept

**The review asks the issuer.** It used to ask the replica about the poll and the slot, and to send the issuer a request that only opened a connection. That request now carries the question about the poll, and the claim answers for the slot.
A replica gets seven requests in four rounds. The price is that a member whose codes were used while they marked hears so at Cast, and not one screen earlier.

**Larger batches under strain.** An [earlier try](../voting/overload.md#real-voters-and-a-gate) at batching less often saved nothing. The likely reason is that a longer run was cut into one batch for each core, of as few as 48 entries.
A batch now has at least 200, and a strained replica proposes and applies a third as often.

| entries in a batch | 15 | 48 | 75 | 150 | 300 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- |
| µs a claim | 42 | 43 | 43 | 20 | 15 | 11 |
| µs a ballot | 191 | 115 | 92 | 47 | 38 | 30 |

**A push after 4 ms in place of 1.** In one pair of runs, made with 5 ms, replicas used 5% less processor time, issuers 7% and intake nodes 10%. The median wait rose by 35 ms.

## The runs

Only 16 of the 23 machines that were asked for started, so the cluster was scaled down: three replicas of 4 cores, three issuers and two intake nodes of 3 cores, and seven generators of 4. Each node had about as many devices as in a full cluster, but
the log grew more slowly, which understates the gain from batches. The same work took 40% longer on one replica than on another. Before is c9be8e2, and after is f7479a9 with the later push, which was 5 ms in the first two rows. The two ran in turn, and every run passed the history check.

| | before | after |
| --- | --- | --- |
| three replicas, 1,800 a second: cores of each, steal included (one run) | 2.3, 3.3, 3.4 | 2.0, 2.8, 2.9 |
| the same run's p99, s | 0.67 | 0.47 |
| four replicas, 2,250 a second: p99 in the first 5 s, s | 4.7, 0.94, 0.98 | 1.4, 1.3, 1.2 |
| then one is killed: p99 of the next 10 s | 9.2, 4.5, 9.2 | 4.8, 3.9, 3.9 |
| three replicas, 2,000 a second, all down for 2 s: median of the next 26 s | 3.0, 2.4, 2.0 | 2.7, 1.1, 0.9 |
| the same: p99 of the next 10 s | 25, 22, 18 | 22, 19, 11 |
| three replicas, 2,000 a second, 25 pictures: p99 | 9.5, 5.8 | 4.8, 3.9 |

Without a fault, the p99 on four replicas was worse in two runs of three. The longer batches may be the cause. In the third outage before, and the first two after, one generator fell seconds behind, which lengthens those runs' tails.

## What failed, or was not built

| option | outcome |
| --- | --- |
| A gate of 24 or 32 goroutines a core, since an overloaded replica still idled for 0.4 of a core | At about 2,400 a second the p99 was 1.4 s in one run and 5.3 s in two, whose medians doubled. The usual gate gave 3.7 s. |
| Serving in order for 1.2 s, with room for 1,024 handshakes | 3.6 s, which is no gain. |
| Six threads on four cores | 4.2 s, and a higher median. |
| Only an issuer's word on the poll when the page opens | It would save a request, but one party could hide a withdrawal until Cast. |
| The manifest, address book and keys in one file | It would save two requests, but no cache could keep the manifest. |
| Issuers as hosts of the page | A connection costs a node about 2 ms, and such a device would need two in place of three, with none to a replica. This is the one design seen that could give 30%. It changes the letters and whom a member trusts, and was not tried. |

## The generators' files

A waiting device keeps every connection that it has opened, as a browser does. In a stall of the log that is one to its host, and one more issuer after 1, 3, 7 and 15 s. So a stall of 25 s at 3,000 a second needs about 400,000 files. Nothing was changed.
A generator's profile is flat: a fifth is TLS handshakes, and nothing else stands out.
