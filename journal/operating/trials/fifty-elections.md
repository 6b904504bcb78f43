# Fifty elections on one machine

The target was fifty elections at once on 32 cores, with 1,000 voters a second in one and 20 a second among the rest. The large one's voters should wait at most 1.5 times as long as alone, and each small one should be verified within 10 s of its close.

Each run was `hustings rehearse` with `elections`, on a 32-core AMD EPYC that ran every group, the voters and a checker for each election. Runs of the large election alone alternated with runs of all fifty, three of each. One line of the workload's code was changed, so that voters came at an even rate, and not 40% of them in the last twelfth.

## The standard cluster of 22 groups misses it

Forty-eight elections of 50 to 400 members were called within 42 s, one of 10,000 members at 45 s, and the large one of 40,000 at 55 s. The small ones were to close between 125 and 185 s. A replica's group had its server killed for 5 s during the large poll, and another's was wiped before the small ones closed.

| | the large one alone | all fifty |
| --- | --- | --- |
| opened | 2.8, 2.9 and 4.1 s after its call | only 31, 34 and 34 elections |
| wait at about 900 voters a second, median | 116, 122 and 177 ms | no report |
| the same, p99 | 196, 194 and 909 ms | no report |
| from the close to verified | 3.1, 3.2 and 4.7 s | 26, 32 and 29 were verified when the run was cut off at 290 s, the last about 2 minutes after its closing time |
| processor seconds | 767, 797 and 938 | 8,700 to 8,770 |

The worst run alone lost up to a quarter of its processor time to other tenants. Alone, all 40,000 ballots were saved and counted each time. With fifty, the cores were full from the first half minute to the end, and 40% of their time was the kernel's. Those runs were cut off before their histories were checked, so they show nothing about lost ballots.

## Twelve groups meet all but the wait

The second trial had three replicas, issuers and mixers, one intake node and two registrars. The large election had 25,000 voters in about 25 s. The others had 22 a second in all, and closed between 100 and 130 s. One replica's group had its server killed for 5 s during the large poll, and none was wiped. Every run passed the check of its history, and all 27,075 ballots were saved and counted.

| | the large one alone | all fifty |
| --- | --- | --- |
| the large one's median wait | 165, 168 and 163 ms | 10,016, 410 and 390 ms |
| its p99 | 229, 244 and 347 ms | 22,856, 3,139 and 11,846 ms |
| its time from the close to verified | 2.0 s | 2.6 to 2.8 s |
| from the call to the opening, for 10,000 members | | 2.8 to 4.1 s |
| the slowest small one, from its close to verified | | 0.51 to 0.55 s |
| the same, from its closing time, with 10 s of grace | | 12.7 to 14.4 s |
| processor seconds | 271 to 287 | 2,636 to 2,781 |
| seconds that the cores waited for other tenants | about 1 | 337, 105 and 24 |

So the large one's median wait was 2.4 times as long at best, and its p99 13 times. The cores were about 80% busy in its poll. The likely cause of the tail is that the server came back and started fifty replicas at once, but no run without the kill was made to show that.

## Why the standard cluster misses it

These are the cores that one election takes, over all its nodes and the groups' servers. Each is one run of two small elections on four cores of a busy machine.

| | 22 groups | 12 groups |
| --- | --- | --- |
| processor seconds from the servers' start to the open poll | 13 | 5 |
| cores while it [rests](../../board/an-idle-election-rests.md) | 0.09 | |
| cores in the last two minutes, with the test votes | 0.47 | 0.21 |

The guess had been that the small polls would rest. But a board rests only after 5 s without work, and 20 voters a second give each of 49 polls one every 2.5 s. Polls of three minutes also spend most of their time under test votes. So 49 of them need 23 cores, the large one 11, and the calls 15 more while they last. No tuning of the groups' servers closes that gap, since they take only a sixth of it. It needs a board that is cheap while it is awake, or rests sooner.

A real federation spreads those cores over its groups' machines. A replica's group pays about 0.05 cores for each poll that is awake.

## A second try gained a quarter, and still misses it

The workload is now `docs/workloads/fifty.json`, with the same even arrivals and no faults. A profile of five small polls under test votes gave about 45% to the agreement, and no other job more than a tenth. One poll's nodes answer about 550 requests a second.

| change | why | its own gain |
| --- | --- | --- |
| A replica with nothing to do is *quiet* while every member is present. Empty views take 700 ms in place of 200, and heartbeats 100 ms in place of 50. A view's timer starts when there is something to propose, and a silent leader is missed as soon as before. | Each empty view costs two rounds of signatures and syncs. | With the rest, the disk's flushes fell by a quarter. |
| A poll of at most 1,000 members gets one thread for each node. | The second was woken for each message. | About 15%, in one run on busy cores that gave every process one thread. |
| The verdict on a signing key is remembered. | Each group checked all keys twice in every copy of a call. | Taking a call fell from 0.9 to 0.15 processor seconds. |
| Each compressed form of a file is made when it is first asked for. | Every test vote made both forms of a start. | A start's cost fell from 0.009 to 0.003 cores. |
| Under a charter, nodes swap moves once a minute. | The charter fixes the addresses. | 50 requests a second. |

These are two alternating runs of eight polls of 100 members on 32 cores, with the groups' servers, and one run of each other row.

| | before | after |
| --- | --- | --- |
| processor seconds for each election's first 15 s | 22.0 and 18.7 | 15.2 and 15.3 |
| cores for each, under test votes and a voter every 2 s | 0.78 and 0.76 | 0.57 and 0.59 |
| their voters' median wait | 43 and 42 ms | 47 and 47 ms |
| an idle election's 20 nodes, 40 s after its call | 0.126 cores, 606 MiB | 0.089 cores, 571 MiB |
| a poll of 2,000 voters, median and p99 | 102 and 184 ms | 108 and 189 ms |
| a meeting of 2,000, the slowest of three rounds from its close to verified | 1.3 s | 1.7 s |

Other tenants took more of the machine in the later runs. Each row below is one run of all fifty, and none ran to a good end.

| design | opened | verified | time stolen |
| --- | --- | --- | --- |
| as it is now | 36, without the large one | 35, when it was cut off at 225 s | 20% |
| calm after 150 ms, even between test votes, with rarer probes, and two threads | 46, without the large one | 46 | 4% |
| as now, and small polls at niceness 10 once they are open | 50, the large one after 37 s | none: its voters had 7 s left, and their generator gave up | 3% |
| as now, and niceness 5 before the opening and 15 after it | 50, the large one after 20 s | none, when it was cut off at 280 s | 11% |
| the same, with the small calls spread over 110 s | 49, without the large one | 49 | 4% |

**The early calm (09d2e1d6) was rejected,** since it sees faults later than `/can-vote` and the close allow. Two of the board's tests failed with it.
**Priorities (8feabc08) were rejected too.** Every election opened, but the small polls' test votes then failed, and the load never fell.

The guess had been that only cores were short. But with about 45 polls under test votes, some task waited for the one disk 97 to 99% of the time, and the large election did not open even at the highest priority. Each awake poll flushes that disk 70 times a second.
Overload also seems to feed itself, as the mixers' share of the time shows: a board that stalls for 100 ms asks all its mixers to vote. A further try must cut the syncs of a quiet poll, and halve its processor time again.
