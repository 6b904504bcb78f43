# The highest rate, and what limits it

The first run across machines met every target for a voter's wait, so the question became where the cluster stops. The
current figures are in [Performance](../docs/performance.md#a-voters-wait).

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

## What is left

Past 35,000, replicas, issuers and generators each used about six of their eight cores, and the network's tunnels took much of the rest,
so these runs cannot say which gives way first. More intake nodes would not help. More issuers would, and more
replicas would not, since each checks every entry. Nothing was lost at 45,000: voters only waited.

## Smaller steps for a restart

A mixer killed in its shuffle loses the chunks in hand, one for each core. Letting cores share two chunks in place of eight should cut that from
about 6% of a million ballots to 2%. Seven runs of `BenchmarkResume` each way gave medians of 3.4% without the change and 4.7% with it, in a
spread of 16 points, so it was not kept.
