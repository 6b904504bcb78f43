# The fourth release, timed against the third

Both comparisons ran `bin/hustings rehearse million.json --dir D --report R` after `make build`, on the workload in [the page on performance](../../testing/trials/figures-before-the-seventh-release.md#from-the-close-to-a-verified-result).
Each had its own otherwise idle virtual machine of 32 vCPUs with AVX2, and ran the two commits in turn, three times each, with no run to warm up. Every run passed its history check and counted all 991,602 saved ballots. None was left out.

| measure | first: f49386c | first: b7a05b1 | second: c90921c | second: b7a05b1 |
| --- | --- | --- | --- | --- |
| seconds from the close to a verified result | 52.0, 44.5, 47.0 | 41.7, 36.6, 36.3 | 62.8, 58.9, 65.4 | 42.9, 35.1, 38.7 |
| processor seconds after the close: all mixers | 1,021, 883, 925 | 861, 751, 747 | 1,235, 1,179, 1,304 | 877, 719, 815 |
| the same for all replicas | 519, 443, 470 | 394, 356, 342 | 623, 572, 627 | 411, 342, 352 |
| the same for the checker | 102, 87, 88 | 75, 61, 63 | 125, 108, 126 | 75, 58, 69 |
| MiB that the checker takes in after the close | 480, 504, 482 | 319, 293, 295 | 513, 497, 483 | 304, 296, 308 |
| seconds of the whole run | | | 497, 491, 496 | 473, 464, 467 |
| processor seconds of the whole run, as the host measured them | | | 10,838, 10,735, 11,269 | 10,508, 9,799, 9,942 |
| seconds for which the vCPUs waited for the host's | | | 22, 12, 195 | 254, 14, 14 |

**The cost grew from 29% to 62%, and we cannot account for all of that.** The third release took about as long on both machines, so the machines do not explain it.
Between the two, mixers [stopped preparing re-encryptions during the poll](../../mix/bugs/a-snapshot-and-a-fork.md). We had put that at 13 to 22 processor seconds, from a benchmark of the mix on cores with AVX-512. The mixers' median rose by 310.
The replicas' median rose by a third and the checker's by two fifths, though the checker took in about as much as before, and that change gave neither any more work.
The vCPUs share cores, so a processor second does less when more run at once. That may be part of it, but it is a guess, and no run was profiled.

The peaks of the disks in the second comparison are the highest of any node. For the third release they are 669 to 705 MiB for a mixer and 1,061 to 1,073 for a replica, where the first recorded 494 and 1,037. We do not know how those were worked out.
