# The highest rate, and what limits it

The first run across machines met every target for a voter's wait, so the question became where the cluster stops. The
current figures are in [Performance](../../../docs/performance.md#a-voters-wait).

## The generator came first

With five generator machines, the p99 wait was 353 ms at 25,000 voters a second and 3 s at 30,000. But the generators were
starting voters up to 430 ms late: a generated voter costs 1.15 ms, so five machines stop near 30,000. Runs with one, two and
three intake nodes all looked alike for the same reason. That was a wrong turn, and the lateness column showed it. The runs
below have nine generators, and voters choose nodes evenly.

## The collector

Issuers and intake nodes hold 50 to 250 MiB and allocate for every request, so Go's default collected many times a second.
Replicas already paced their collector by the size of the heap. Giving that to every node, one run each, p99 in ms:

| voters a second | 20,000 | 30,000 | 35,000 | 40,000 |
| --- | --- | --- | --- | --- |
| Go's default | 272 | 477 | 1,143 | 6,720 |
| paced | 219 | 379 | 585 | 3,979 |
| paced, one intake node in place of three | 238 | 14,383 | 14,807 | |

It costs an issuer about 100 MiB more at low load, and saves a mixer 1.5 GiB at 6 million ballots, where the default lets a large heap double.

## Where the first release stopped

Past 35,000, replicas, issuers and generators each used about six of their eight cores, and the network's tunnels took much of the rest,
so these runs cannot say which gives way first. More intake nodes would not help. More issuers would, and more
replicas would not, since each checks every entry. Nothing was lost at 45,000: voters only waited.

## From 35,000 to 50,000

With [a cheaper voter](../cost-per-voter.md), processors were no longer the limit. These ramps had ten generators, seven mixers and links of 1 Gbit/s. At 50,000 a second
no node used more than six cores, but the leader sent 1,005 Mbit/s and the other replicas 660.

A voter adds about 365 bytes to the log. The leader sends those to four replicas, which is 580 Mbit/s. Five issuers, seven mixers and the checker each read them too,
and the leader served its fifth of that. Now it serves only 100 bundles a second to other parties, and refuses the rest, so they turn to a random other replica.

| p99 in ms | 30,000 | 40,000 | 50,000 | 60,000 |
| --- | --- | --- | --- | --- |
| the leader serves its share (one run) | 336 | 349 | 1,385, and rising | |
| the leader refuses | 261, 263, 259 | 441, 395, 374 | 614, 553, 858 | 1,420, 2,450, 1,174, and rising |

Telling readers which replica leads would need a new field and new clients. A refusal needs neither, since every reader already tries another replica. Slowing the leader's answers would make each
issuer wait for its hedge.

The leader's link is still what fills first. It also answers submissions, with a proof of about 750 bytes for each entry. Sharing hashes between the proofs of a batch,
or having followers pass entries on to each other, would be the next steps. Neither was built.

## Smaller steps for a restart

A mixer killed in its shuffle loses the chunks in hand, one for each core. Letting cores share two chunks in place of eight should cut that from
about 6% of a million ballots to 2%. Seven runs of `BenchmarkResume` each way gave medians of 3.4% without the change and 4.7% with it, in a
spread of 16 points, so it was not kept.
