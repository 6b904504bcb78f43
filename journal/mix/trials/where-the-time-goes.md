# Where the time goes

## The question

On one machine, the thirteen nodes that check the mix share their cores and have no link between them, so a run there shows only processor time.
With a machine and a link for each node, what does each of them do between the close and the verified result of 6 million ballots: compute, send, write or wait? Which ones end last, and why?
The smallest set that answers it has 25 machines: 8 cores for each replica, mixer and checker, 4 for each issuer and intake node, and 32 for the voters who fill the poll.

## The method

The machines were virtual, on AMD EPYC with AVX-512, with round trips of about 1 ms and links held to 1 Gbit/s. Their traffic went through tunnels, which used about 2% of their cores.
One poll of [six million members](../../../docs/workloads/six-million.json) was filled and saved, and then mixed again and again. Every run passed its history check.
The phases come from each node's own log. The shares of time come from `/proc/stat`, `/proc/net/dev` and `/proc/diskstats`, read four times a second on each machine.
An idle core counts as waiting for the link while that link carries 70% of its rate in either direction. With seven mixers, "90%" is the sixth, and with five replicas it is the fourth.

## Before the changes of the seventh release's mix

This is c9a30aa8, whose mix is that of release 6, with 5,949,788 ballots.

**The limit is 52 s for this design on these machines, and 24 s for any design that sends every list to the checker.** The second is the checker's 2,829 MiB at 1 Gbit/s.
The first is what must happen in a row on eight cores: seven shuffles, the last proof and the last mixer's shares. `hustings bench mix` gave medians of 5.6, 13.0 and 17.6 µs a ballot for those, on the mixers' own machines in the same sitting.
The same count gives 32 s on quiet Zen 5 cores.

| seconds from the close: half, 90%, last | mixers lose 1% to 24% to other tenants | the sixth mixer loses 53% |
| --- | --- | --- |
| a mixer has released its list | 24.1, 35.2, 40.5 | 20.2, 42.0, 52.4 |
| it has made its proof | 47.4, 50.5, 55.4 | 38.7, 66.3, 113.4 |
| it has verified the whole chain | 66.7, 69.6, 70.0 | 123.3, 126.4, 141.1 |
| it has made its shares | 74.2, 82.7, 83.6 | 123.5, 127.3, 170.7 |
| it has proved the slices | 85.1, 85.5, 85.7 | 172.2, 173.3, 173.6 |
| a replica has counted | 87.2, 87.5, later than the verdict | 173.9, 174.1, 175.0 |
| **the checker has verified the result** | **87.4, or 1.7 times the limit** | **174.0, or 3.3 times** |
| the long tail, from the sixth mixer's shares to the last's | 0.9 | 43.4 |

| % of the cores' time, until six mixers had their shares | computing | in the kernel, for sockets, files and fresh pages | stolen | waiting for the disk | for the link | for other nodes |
| --- | --: | --: | --: | --: | --: | --: |
| first run: mixers | 54 | 10 | 12 | 0.1 | 4 | 19 |
| replicas | 38 | 11 | 10 | 0.4 | 8 | 32 |
| the checker | 36 | 6 | 1 | 0.1 | 7 | 49 |
| second run: mixers | 33 | 8 | 12 | 0.1 | 3 | 44 |
| replicas | 26 | 8 | 10 | 0.3 | 4 | 51 |
| the checker | 23 | 4 | 1 | 0.0 | 3 | 69 |

A mixer waits for its predecessor's list, and later for the slowest proof. Replicas and the checker wait for proofs, and then for shares.

**Why the last ones were last.**

- In the first run, mixers 2, 3 and 4 ended last. Two had lost 24% of their time, and the third had slower cores, which needed 465 processor seconds where the others needed 367 to 422. Their cores were full for 62 to 69 s. So **the machines were busy, and each needs less to do.**
- In the second run, one machine was slow. Its cores were full for 167 of the 174 s, and its proof alone took 71 s, since it also fetched, decoded and relayed the other lists meanwhile. Nobody else can do a mixer's work, because that work needs its secrets. It can only be given less, or an earlier turn.
- A hop took 5.2 to 7.1 s, where the first, which has nothing to download, took 3.9.
- The last four proofs came within 8 s of one another. A list is weighed only once both its proofs exist, so the replicas then had full cores for 16 s, and the mixers waited for their sums.

### Single requests

The poll ran at 10,000 voters a second on shared connections. Nobody lacked a receipt.

| a voter's wait | median | p99 |
| --- | --: | --: |
| at 3,000 a second | 0.14 s | 0.31 s |
| at 10,000, while all were healthy | 0.24 to 0.63 s | 0.4 to 1.3 s |
| the 10 s after the leader was killed | 0.69 s | 1.6 s |
| while one replica lost 60% of its time | 0.55 to 1.1 s | 1.2 to 4.6 s |
| after a site was paused for 30 s | up to 24 s | up to 36 s |
| the whole poll | 0.77 s | 30.7 s |

**The paused site is the hard case.** Service fell to 5,500 a second, although the other replicas were under 40% busy, and two of the issuers about 65%. The issuer that 44% of the voters chose first was losing 45% of its time just then.
Afterwards service reached only 10,000 to 12,700 a second, so the backlog stood for 170 s. The issuers, with 4 cores each and 1.0 ms for a voter among them, were the limit.

## After stacks, derived seeds and lighter own checks

The question was whether 053611d5 is faster than release 6 at this size, and what it then waits for. These were other machines, whose cores were half as fast again. Each release filled a poll of its own, and the two were then mixed in turn.
In every run the third mixer lost 33% to 49% of its time to other tenants.

**The limit here is 29 s.** That is seven times the first hop's 2.4 s, 6.2 s for a proof by `bench mix`, and the 5.5 s that shares took on idle cores. The wire still needs 24 s.

| seconds from the close: half, 90%, last | 053611d5, its best run | its worst run | release 6, its best run |
| --- | --- | --- | --- |
| a mixer has released its list | 21.6, 30.3, 34.2 | 21.5, 31.2, 34.7 | 18.1, 25.8, 29.3 |
| it has made its proof | 38.8, 41.9, 42.3 | 38.7, 42.3, 46.4 | 31.9, 37.1, 38.4 |
| it has verified the whole chain | 54.8, 55.3, 57.1 | 58.4, 58.5, 64.3 | 49.9, 51.1, 54.3 |
| it has made its shares | 61.4, 62.6, 64.8 | 64.2, 65.2, 76.2 | 50.1, 51.8, 61.3 |
| the checker has verified the result | 67.0, or 2.3 times the limit | 78.6 | 63.6 |
| the long tail | 2.2 | 11.0 | 9.5 |
| the mixers' time until 90%: computing, kernel, stolen, disk, link, others | 39, 12, 15, 0.1, 9, 25 | 36, 11, 13, 0.2, 9, 31 | 47, 13, 9, 0.2, 10, 21 |
| the replicas' | 29, 12, 13, 0.5, 16, 29 | 28, 12, 9, 0.4, 15, 36 | 36, 13, 4, 0.4, 20, 26 |

| in the order of the runs | 053611d5 | release 6 | ratio of medians |
| --- | --- | --- | --- |
| seconds to the verified result | 67.0, 78.6, 76.9 | 76.9, 69.1, 63.6 | **1.11** |
| stolen from the third mixer, % | 40, 49, 46 | 45, 41, 33 | |
| a mixer's mean processor seconds | 240, 240, 236 | 260, 249, 246 | 0.96 |
| a replica's | 195, 193, 193 | 201, 194, 192 | 0.99 |
| 20,000 ballots, round trips of 2 ms | 1.19, 1.34, 1.07 | 1.45, 1.28, 1.78 | 0.82 |
| 20,000 ballots, 40 ms | 6.45, 5.51, 5.68 | 5.70, 5.37, 6.21 | 1.00 |
| the poll at 10,000 a second: median and p99 wait, s | 0.27, 0.89 | 0.21, 0.57 | one run each |
| p99 of the 10 s after the leader was killed, and after a site was paused | 0.64, 0.65 | 0.44, 0.90 | one run each |
| the nodes' processor time for a voter, ms | 2.40 | 2.23 | 1.07 |

**Nothing was gained at six million.** The result follows what the third mixer lost more closely than it follows the release. That mixer had its shares last in all six runs, because its machine was slower.

One loss was ours. Decrypting ahead had been removed, since it gained under 5% on one machine. Here six mixers were idle for ten seconds while the replicas weighed the last lists, and release 6 made its shares in that time.
Without it they had their shares 5.5 s after the chain was verified, where release 6 needed 0.3 s. The commit "Decrypt ahead again" puts it back.

**Its gain is still inferred, and not measured.** One saved poll was then mixed with it and without it, but the machines that came had only AVX2. Other tenants took at most 2% from any mixer, and the runs took 112.8 and 112.3 s, once each.
There a mixer needed 530 to 690 processor seconds, so the last ones had no idle cores to use. It stays because it cost nothing there, and because the faster machines had the idle time.
That poll was filled at 12,000 voters a second, which was more than those machines and their generators could take: the median wait was 37 s, and everyone got a receipt.

### What stands in the way

- **The hops take 30 s, where their arithmetic needs 17.** A mixer downloads its input, and only then re-encrypts it, since its seed must name the whole input.
- **Twelve seconds pass between the last proof and the verified chain.** A list's weights depend on the proofs on both its sides, so most lists are weighed after the last proofs come. The replicas' cores are full then, and the mixers wait for their sums.
- **One slow mixer's work cannot be moved,** since it needs that mixer's secrets. About a quarter of a mixer's busy time is in the kernel, for relaying 3 GB and writing 3 GB, and a slow mixer could be spared much of that.
- **At 40 ms, a hop of 20,000 ballots takes 0.3 to 0.7 s, for 30 ms of arithmetic.** That is 8 to 17 round trips to move 1.3 MB over a cold connection. The seven hops take 3.2 s, and the three rounds of slices 1.1 s. [Warm links](../warm-links.md) have since cut both.

## The hops and the tail, with healthy machines

The question: on machines that lose little to other tenants, what do a hop's cores do beside its arithmetic, and what do the last mixers wait for? The smallest set that answers it has 14 machines of 8 cores, with the issuers and voters on the mixers' machines.

The machines that came were Zen 4, and no run was free of other tenants. Release 6 filled one poll of 2,973,059 ballots, and each build mixed a copy of it, once. Links were held to 1 Gbit/s.

| | 12ec4b48 | release 6 |
| --- | --- | --- |
| seconds to the verified result | 41.5 | 45.9 |
| processor seconds stolen from each mixer | 12, 3, 12, 2, 53, 3, 10 | 84, 12, 11, 46, 59, 5, 8 |
| a mixer's mean processor seconds | 206 | 229 |
| a replica's | 184 | 192 |

Release 6 lost more to other tenants, so **the ratio of 0.91 shows nothing about the time.** A mixer's processor time was 0.90 of release 6's.

These are the last mixer's processor seconds in the first run, by `perf`. It had its turn at 14.9 s and its shares at 36.5 s, and its cores were 92% busy in between.

| its work | seconds | field products | buckets | scalars and weights | the kernel and tunnels |
| --- | --: | --: | --: | --: | --: |
| before its turn: roots, and the first list's check | 47 | 22 | 1 | 1 | 15 |
| its hop | 22 | 9 | 0 | 1 | 5 |
| its proof, and that proof's check | 60 | 27 | 10 | 5 | 6 |
| checking seven lists | 44 | 21 | 5 | 5 | 3 |
| its shares | 34 | 24 | 1 | 0 | 2 |

**The result waits for one machine's arithmetic, and that machine is never idle once it can begin.** The first hop took 1.8 s. Three later mixers lost almost nothing to other tenants, and their hops took 2.3 to 2.4 s, where the first hop and one column's roots need 2.1. So my earlier guess, that the hops waste 13 s of 30, was wrong: that time had been stolen.
Without theft or the kernel's share after the hops, these figures add up to 31 s. A mixer's whole work would fill its cores for 26 s, so no order of the work can gain much.

At 200 Mbit/s and 40 ms the same poll took 96.5 s, which stands for about 190 s at six million. Nodes received 17 to 18 MiB a second, and the checker, which sends nothing, 21. Twelve uplinks must carry 17.5 GB, which takes 65 s at the best rate seen. The first hops leave most of them idle for 6 s, and the shares and slices take 8 s. So **79 s is the limit there, and the target of 75 s lies beyond it.**

### What was weighed, and not built

| idea | why not |
| --- | --- |
| Cut the box into lanes that pass through the mixers one behind another. Every mixer would be busy from the start. | A ballot would hide only among its lane. The brief has each mixer shuffle the whole list. |
| Derive the permutation from the first column alone, so that it runs ahead through all seven mixers. | A fork could then give two second columns under one permutation, and their difference shows it. |
| Products by IFMA | Neither Go 1.27.5 nor the first candidate for 1.28 has the intrinsic. |
| A Montgomery ladder for the shares | By count it saves a twentieth of their products, which is 1% of the time. |
| Affine buckets with shared inversions | They need 5.75 products for 7, and twice the moves. The gain is in wider digits, which miss the cache. |
| The last mixer folds each list's rows under secret factors while it is idle. | That moves about 2 s before its turn, but costs more processor time than it saves. |
| Replicas take the last lists in different orders, or each makes the sums of a fifth of the rows. | Sums would come sooner. But the last mixer had other work for all that time, and the outside checker must weigh every list anyway. |
| Mixers exchange their shares early, encrypted, and release only a key. | The last mixer's shares leave as it makes them, and narrow links have no idle time. |
