# Moving the lists

At 6 million ballots a list is 367 MiB, or 3.1 s on a 1 Gbit/s link. Seven lists must reach 7 mixers, 5 replicas and a
checker, and seven lists of shares, half as long, must reach the last six. Six of those transfers cannot overlap, because a
mixer's first output row may come from its last input row. If a maker served everyone itself, its uplink would need 37 s
for each list.

## The design

Every node has a feed of the chunks that it holds, and pulls what it lacks from whoever lists it, three at a time from
each peer. A chunk is in flight from one holder only. A second is asked after 600 ms, or three times the usual transfer,
and the first answer cancels the other.

A list travels before any entry names it, on its maker's hint. Only the maker's own feed can hint, and each mixer has a
quota of five lists. Hints that relays pass on with an "origin" field were dropped on paper: a relay could spend another
mixer's quota, unless every hint were signed.

Chunks are written without a sync and checked on every read, so a file that a power cut left short is just a missing
chunk. Replicas sync behind the transfer, and a mixer never does.

## Measurements

All are from `TestCascade` in `internal/chunk`: the real scheduler and server, on simulated 1 Gbit/s links and a
simulated clock. It has no TCP, TLS, disk or CPU cost, so it ranks policies and does not predict a real run. One run each.

With lists of 128 MiB, where one hop needs 1.07 s:

| policy | a hop | every list on every node |
| --- | --- | --- |
| rare chunks first and at random, links kept for the next mixer (chosen) | 1.08 to 1.25 s | 9.6 s |
| the same, with no priority for the next mixer | 2.10 to 2.32 s | 15.2 s |
| chunks in reading order, links kept for the next mixer | 1.08 to 1.18 s | 19.9 s |

In reading order, everyone asks the two first holders for the same chunk, and has nothing to trade. The second row is
the test without its `Rush` and `HandOn` calls, and the third is `rareHolders = 0`.

With lists of 367 MiB (`-list-chunks 367`), where one hop needs 3.08 s:

| how the links are kept | a hop | every list on every node | all shares (floor 10.8 s) |
| --- | --- | --- | --- |
| for 100 ms after each rushed request | 3.08 to 5.09 s | 28.0 s | 10.9 s |
| 50 ms of credit for each rushed chunk, up to 500 ms (chosen) | 3.11 to 3.30 s | 24.3 s | 10.8 s |

No chunk was fetched twice in any of these runs.

## The wrong guess

The first design, in "Add the chunk store, its server and swarm fetching", assumed that rushed requests come evenly, every
8 ms. They come in bursts of eight, and transfers that began earlier still share the link. Once a gap passed 100 ms,
ordinary readers got in, which made the next gap longer, and the hop never recovered. A test with one hop did not show it;
the whole cascade did, in two hops of six. Credit rides out the gaps, and still bounds what a slow or hostile successor can
hold: 50 ms a chunk.

A run across machines with that first design showed hops of 1.6 s where the wire needs 0.65 s. The lapse is one suspect.
The other is that the sender began its proof at once, on every core, and Go polls the network late when no core is idle.
Neither was the main cause: the receiver was relaying the list while it took it in. The simulated links carry no
acknowledgements, so they could not show that. See [Close to verified](trials/close-to-verified.md).

Mixers stop following hints once every shuffle is on the board. They have no use for one another's shares, and fetching
them would double that traffic.

## Why hints stay in the feed

A mixer announces work in two ways: its status names columns, shares, outputs and proofs, and its feed marks chunks as hints. Moving the hints into the status was weighed on paper, and dropped. The quota, the lower
priority and the withdrawal after an abandoned attempt would all stay, and replicas would have to follow every mixer's status as well as its feed, so the code would only move. Fetching just what a release names would
be less code. But plaintexts and full shares are hinted chunk by chunk, before any index exists, and every node waits for those at the very end.

## Version 2: relaying during a hop

Once the mixers' processors were no longer the limit, the links were. Twelve nodes upload, and thirteen must each take in six or seven lists
and proofs, which is 25.5 s of every uplink. Two mixers that do nothing else during each hop waste a sixth of that. So the sender may now
download, and the receiver upload, 0.7 chunks for each chunk of the hop (`link.go`). Below the hop's own rate, no queue builds in front of its
requests and acknowledgements, which was the fault of the first design.

Single runs at 6 million, where runs with the same settings differ by up to 2 s:

| setting | a hop | mixer 5's list on the record | verified |
| --- | --- | --- | --- |
| 0.7, three chunks in flight from each peer (two runs) | 3.3 to 4.6 s | 24.3, 23.8 s | 40.0, 40.3 s |
| 0.7, one chunk from each peer once four are in flight | 3.4 to 3.7 s | 31.5 s | 43.2 s |
| the same with 6 urgent chunks in flight, not 12, and proofs of half the size | 4.0 to 4.5 s | 24.9 s | 43.3 s |
| 0.3, with 6 urgent chunks | 3.8 to 4.1 s | 33.2 s | 45.7 s |

Quicker hops only moved the wait to the relay, and less relaying lost 5 s. Two more runs, with 24 urgent chunks and with checks going on during the
shuffle, showed no gain in the hops. One machine ran at under half speed in both, so their totals say nothing.

**Two wrong guesses.** I took `TestCascade` to be unaffected by version 2, since it passed. But it had gone from 5.7 s to between 6.1 and 6.8 s, against a
limit of 6.6, and it later failed. I blamed the queue of three chunks from each of twelve peers, and capped it at nine in all (`2c30a78`). That cured the test, and
cost 4 s at 6 million in both runs. Real requests take about 70 ms on a busy machine, which the simulation leaves out, so a short queue starves the relay.

The real cause was a line lost in the rewrite. The sender used to keep its uplink for 50 ms after the request for the last chunk, and now freed it at once. With that
restored and the cap gone, the test takes 5.5 to 5.7 s.
