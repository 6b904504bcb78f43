# Figures before the seventh release

This is the page on performance as it stood while release 7 was being built. It keeps the figures of release 5 that were not measured again, and the early ones of release 7. [The manual](../../../docs/performance.md) has the current figures.

Every figure was measured for release 5, on production groups with AVX-512, unless it says otherwise. Later mixers also check their own proofs and shares, so expect a later result.

"Separate machines" are virtual machines on AMD EPYC, with links of 1 Gbit/s and round trips of 2 ms. Their traffic went through tunnels, which use some of their cores. At times other tenants took up to half of a machine's processor time.
A voter's wait runs from their scheduled arrival to a checked receipt, less the time for which they think.

## Sixty million members

[One whole election](../../../docs/workloads/sixty-million.json) was held on separate machines at 4aba3737, with 60 million members and 15,011,497 ballots. Every voter was a [new device](../../../docs/rehearsal.md#voters-as-they-really-come) with its own TLS connections, and up to 24,000 came each second.
The page itself was taken as served by a content network. Each issuer had 4 cores. Each replica, mixer and intake node, the checker, 15 claim fronts and 6 ballot fronts had 8.

**The checker accepted the result 107 s after the close,** and 109 s after the closing time, although a mixer was killed at 85% of its shuffle. Every eligible voter got a receipt, and the [history check](../../../docs/rehearsal.md#the-history-check) passed.
The set-up took 196 s. Over the whole poll the median wait was 0.37 s, the p99 1.8 s and the longest 13 s. With no fault, the p99 of single periods of 10 s ranged from 0.3 to 6.7 s.

A site is a replica, an issuer, their fronts and a mixer.

| fault | voters a second | p99 of the next 10 s | recovery |
| --- | --: | --: | --- |
| A site falls silent for 30 s. | 24,000 | 1.69 s | |
| A site is killed, and returns after 60 s with empty disks. | 24,000 | 0.75 s, and 3.5 s at its return | The issuer had caught up in 62 s, and the replica in 66 s. |
| A replica is wiped, with 28 million entries in the log. | 5,000 | 0.47 s | It joined after 85 s, and had checked every entry 224 s later. |
| A site is killed, and started again at once, with 30 million entries. | 5,000 | 3.24 s | The issuer took 5.4 s, the replica 12 s, and the mixer 16.5 s. |

The fronts of an issuer that is still starting now send members on at once, which should remove the waits of 3 s. That has been timed only on a small poll.
Where a site also hosts the page, its members wait until they try a spare link.

### How the needs grow

Each cell is one run of one role on three or four busy cores, with a warm cache, two registrars, and a quarter of the members voting. The nodes' rows are from the end of the poll, before the mix:
`go test ./internal/party/board -run '^$' -bench Size -benchtime 1x -timeout 0 -roll 60000000`, and the same for `party/issuer` and `server/keyholder`. The registrar's lists were generated.

| seconds / GB of memory / GB of disk | 600,000 members | 6 million | 60 million |
| --- | --- | --- | --- |
| a replica restarts | 0.1 / 0.14 / 0.11 | 0.8 / 0.31 / 1.1 | 7.4 / 1.2 / 11 |
| an issuer restarts | 0.05 / 0.07 / 0.04 | 0.4 / 0.24 / 0.41 | 4.5 / 1.2 / 4.1 |
| a mixer restarts | 0.15 / 0.13 / 0.06 | 1.1 / 0.24 / 0.59 | 8.6 / 0.92 / 5.9 |
| `roll import` | 4 / 0.48 / 0.08 | 33 / 0.50 / 1.3 | 337 / 1.2 / 13 |
| `roll slots` | 1 / 0.17 / 0.07 | 8 / 0.26 / 0.9 | 77 / 0.27 / 9 |
| `roll import --slots` | 5 / 0.46 / 0.07 | 42 / 0.65 / 1.5 | 458 / 2.6 / 16 |
| `roll publish` | 1 / 0.10 / 0.07 | 11 / 0.18 / 0.7 | 93 / 0.97 / 7 |
| `roll import` of a later list, with 0.15% changed | 5 / 0.47 / 0.17 | 39 / 0.42 / 2.0 | 369 / 1.0 / 20 |
| `roll letters`, stopped after 5,500 | 3 / 0.09 / 0.11 | 8 / 0.34 / 1.2 | 53 / 1.7 / 12 |
| `roll desk`, to its first answer | 3 / 0.31 / 0.15 | 15 / 0.73 / 1.2 | 143 / 0.69 / 11 |

These are the highest peaks over the whole elections above and below, the mix included. `hustings preview` estimates them for any election.

| GiB of memory / GiB of disk | 6 million members, 3.8 million ballots | 60 million members, 15 million ballots |
| --- | --- | --- |
| replica | 1.9 / 4.2 | 4.1 / 19.1 |
| issuer | 0.3 / 0.4 | 1.2 / 3.8 |
| mixer | 1.9 / 3.3 | 4.0 / 15.6 |
| checker | 1.1 / not measured | 2.5 / 11.7 |

`hustings bench mix --ballots 60000000` shuffled, proved, checked and decrypted one list on 8 cores in 158 s, within 7.4 GiB.

## A voter's wait

**Thirty thousand new devices a second.** [This workload](../../../docs/workloads/rush-30000.json) jumps from 3,000 to 30,000 a second within 10 s, and holds that for two minutes. It ran twice on separate machines, and passed the history check each time.
Replicas, issuers and fronts had 236 cores, and the page itself was taken as served by a content network.

| the wait of 3,857,000 voters, in seconds | at 93c31fd6 | at 4aba3737 |
| --- | --: | --: |
| median | 0.37 | 0.36 |
| p99 | 1.01 | 0.96 |
| p99 of the worst 10 s | 1.26 | 2.20 |
| p99 of the 10 s after a front was killed | 0.72 | 0.89 |
| p99 of the 10 s after the leading replica was killed | 0.85 | 0.90 |

**On one machine** of 32 vCPUs with AVX2, which ran all twenty nodes and the load, the two releases took turns at [this workload](../../../docs/workloads/cost.json), cut to 12 s.

| measure | release 5, at cba49d43 | release 4, 3dc2007e |
| --- | --- | --- |
| 3,000 a second on shared connections: median, ms | 145, 145, 141 | 245, 203, 196 |
| the same: p99, ms | 215, 210, 206 | 623, 285, 275 |
| 1,000 new devices a second: processor ms for each, over all nodes | 11.1, 11.3, 11.1 | 16.7, 17.1, 17.2 |

Releases 7 and 6 took turns on such a machine, at 1,000 new devices a second for 15 s. At fd0772d1 a device cost 6.6, 6.9 and 7.2 ms over all nodes, against 10.7, 10.0 and 10.2. The median wait was 165 ms against 179.

With release 5 that machine holds 2,000 new devices a second, at a p99 of 0.41 to 0.66 s. Five replicas alone on 32 vCPUs ordered 56,200 to 57,500 prepared entries a second in three runs, at a p99 of 0.34 to 0.45 s (`go test ./internal/party/board/speed -bench Entries -benchtime 1x -rate 60000 -seconds 5`).

## Six million voters on separate machines

Five replicas, seven mixers and a checker each had 8 cores. Each release filled a poll of 5,949,788 ballots from [this workload](../../../docs/workloads/six-million.json), which was then [mixed several times](../../../docs/rehearsal.md#mixing-one-poll-many-times) on the same machines.
The runs of release 5 had the mix of 4611ad34. Each passed the history check, and the closing time was 2.1 s before the close.

| seconds from the close to a verified result | release 5 | release 4, 3dc2007e |
| --- | --- | --- |
| 1 Gbit/s | 48.5, 53.2, 52.1 | 73.0, 68.6, 67.2 |
| the same, with a mixer killed at 85% of its shuffle | 48.9 | |
| 200 Mbit/s, with round trips of 40 ms | 180.4 | |

At 1 Gbit/s the mixers' processors are the limit. At 200 Mbit/s the links are.

Releases 6 and 7 then took turns on machines where one mixer lost 33% to 49% of its time to other tenants. Release 7, at 053611d5, was no faster for a large poll.

| seconds from the close to a verified result, at 1 Gbit/s | release 7 | release 6 |
| --- | --- | --- |
| 5,949,788 ballots | 67.0, 78.6, 76.9 | 76.9, 69.1, 63.6 |
| 20,000 ballots | 1.19, 1.34, 1.07 | 1.45, 1.28, 1.78 |

Over simulated links of 40 ms on one busy machine, 20,000 ballots take 2.8 to 3.0 s at 12ec4b48. Release 6 took 5.4 to 6.2 s on separate machines that far apart.

A stopped poll of that size, which release 4 had made, was upgraded once at 93c31fd6. Voting could go on after 69 s, and every ballot was counted.

## From the close to a verified result

The time runs from the close entry until `hustings verify --follow` accepts the result. Each run is a [rehearsal](../../../docs/rehearsal.md) of the workload below, with 5 replicas, 5 issuers, 3 intake nodes and 7 mixers.
All of them, the checker and the generated voters shared one otherwise idle virtual machine with 32 vCPUs of an AMD EPYC, with AVX2 and no AVX-512. The two commits ran in turn, three times each.

```json
{"name": "million", "seed": 4, "members": 1000000,
 "contests": [{"id": "board", "rule": "scottish-stv", "seats": 9, "candidates": 24, "zipf": 1.1, "mean_marks": 6},
              {"id": "rule-change", "rule": "motion", "zipf": 0.4}],
 "arrivals": [{"seconds": 400, "per_second": 2500}], "intake_zipf": 0.8,
 "behaviour": {"retry_same": 0.03, "second_ballot": 0.002, "second_credential": 0.002, "abandon": 0.005, "ineligible": 0.002,
               "forged_credential": 0.001, "copied_ciphertext": 0.0005, "blank": 0.01, "undecodable": 0.0005}}
```

| measure | release 5, at 4aba3737 | release 4, 3dc2007e |
| --- | --- | --- |
| **seconds from the close to a verified result** | **36.3, 38.0, 36.0** | 59.3, 55.8, 58.3 |
| seconds from the closing time | 37.7, 39.3, 37.5 | |
| processor seconds after the close: all mixers | 652, 674, 651 | 1,192, 1,114, 1,168 |
| the same for all replicas | 402, 418, 391 | 576, 536, 565 |

### Small polls and many boxes

Release 7 took turns with release 6 on such a machine. Every poll had one approval vote among six candidates. Small boxes are [mixed together](../../../docs/specification/classes.md#stacks), so their number hardly matters.
The first four rows are of fd0772d1, and the rest of 713876ef. Other tenants took at most 6% of the machine.

| seconds from the close to a verified result | release 7 | release 6 |
| --- | --- | --- |
| 1,000 ballots | 0.45, 0.47, 0.55 | 1.08, 0.95, 1.17 |
| 2,000 ballots | 0.65, 0.68, 0.74 | 1.50, 1.60, 1.35 |
| 15,000 ballots | 1.80, 1.83, 1.83 | 1.64, 1.59, 1.63 |
| 100,000 ballots | 5.7, 6.0, 5.5 | 5.9, 5.7, 6.3 |
| 2,000 ballots in 256 boxes | 1.42, 1.70, 1.34 | 14.8, 13.6, 11.6 |
| 200,000 ballots in one box | 10.2, 8.5, 9.3 | not run |
| 200,000 ballots in 1,500 constituencies | 11.7, 9.9, 10.1 | refused |

Those constituencies had a million members, and were set up in 7.6 to 8.6 s. A voter cost the nodes 1.2 to 1.3 times as much as in one box, and waited longer. At 2,500 voters a second the median wait was 0.3 s, against 0.1 s.
At 3,125 a second the machine did not keep up, and it was 1 to 10 s.

## Meetings

[A meeting of 2,000](../../../docs/workloads/meeting-2000.json) was held for release 7 on one machine of 32 vCPUs with AVX2, which ran all 22 groups and every device, with `hustings rehearse --fresh-tls`. Its 60 rounds were cut to 5.5 s each, and all 107,789 ballots were counted. The times leave out a phone's own checks.

| over the 60 rounds of one run | median | worst |
| --- | --: | --: |
| from Put until 99% of devices show a prepared motion | 0.11 s | 0.32 s |
| making the keys, which a motion from the floor adds | 0.75 s | 1.41 s |
| from Close to a verified result | 0.64 s | 1.36 s |

All servers together held 3,692 MiB after round 5 and 3,781 MiB after round 60, and never more than 3,922 MiB after a round.

[A meeting of 20,000](../../../docs/workloads/meeting-20000.json) was held on separate machines, 4 ms apart. Replicas and mixers had 4 cores each, and issuers and intake nodes 8. Each row is one run, and every ballot was counted.

| present | rounds | seconds until 99% are shown a prepared motion | seconds from Close to a verified result |
| --- | --- | --- | --- |
| 20,000 | 60 | 0.3 to 2.0 | 1.4 to 3.02, and under 3 in 59 rounds |
| 20,000, with round trips of 40 ms | 6 | 0.6 to 0.8 | 3.3 to 4.4 |
| 64,000 | 4 | 1.6 to 5.7 | 3.3 to 5.6 |

A motion from the floor adds about 1 s, or 3 s at 40 ms. A site was lost in round 57 of the 60, and the meeting went on 15 s later. The machines' limit of 20,000 open files allowed no larger hall.

## The count

These are seconds of wall time for 15 million rankings of 24 candidates, each drawn separately, on eight cores of an AMD EPYC. Each is one run of
`go test ./internal/protocol/count -run '^$' -bench FifteenMillion -benchtime 1x`.

| seats | marks on a ballot | Scottish | ERS97 | Meek |
| --- | --- | --- | --- | --- |
| 9 | 1 to 11 | 0.4 | 0.3 | 0.8 |
| 9 | all 24 | 0.7 | 0.4 | 1.4 |
| 16 | 1 to 11 | 0.3 | 0.2 | 2.1 |
| 16 | all 24 | 0.6 | 0.4 | 7.4 |

A contest with limits is counted twice. With 1,000 candidates, the stages of one ERS97 count can take 60 MB as JSON. The board page needs about as much memory as the result takes. Beyond 32 MiB it shows each further contest's winners, and draws its count when the reader asks.

## Mailing codes

`go test ./internal/party/registrar -run '^$' -bench Mailing -benchtime 30000x` mails codes over TLS to a Postfix on loopback. On 8 cores that the two shared, three runs sent 2,480, 2,460 and 2,430 a second.
On three busy cores it is 900 to 1,300. Hustings itself takes about 0.5 ms of processor time for each mail.

## The cost of the journal

A club mailed 20,000 codes over 32 connections to a server in memory, and 200 voters a second then came for 15 seconds. The club, its voters and a fake bucket shared three cores of a busy Xeon. Releases 6 and 7 took turns, three times each.

| club | mails a second | voters served a second | median wait | 99% wait under | processor time for a voter |
| --- | --- | --- | --- | --- | --- |
| release 6 | 4,390 to 4,980 | 199 | 84 to 87 ms | 109 to 268 ms | 1.8 to 2.1 ms |
| a `local` journal | 6,290 to 6,990 | 199 | 86 to 89 ms | 111 to 114 ms | 2.1 to 2.2 ms |
| a bucket that takes 50 ms a request | 2,140 to 2,160 | 193 to 194 | 429 to 436 ms | 650 to 720 ms | 1.7 ms |

Every voter was served. The rate counts the time until the last receipt, so a longer wait lowers it. A vote is two writes to the [journal](../../../docs/journal.md), and each write takes two round trips. To repeat a row, run `go test ./cmd/hustings -v -run JournalCost -cost.program $PWD/bin/hustings -cost.delay 50ms`, with 0 for a local journal.

A registrar imported a generated list of 6 million members, 518 MB, on four cores of the same machine. The releases took turns, four times each.

| `roll import` | seconds | processor seconds | seconds stolen by other tenants | peak memory |
| --- | --- | --- | --- | --- |
| release 6 | 50, 44, 51, 45 | 123, 107, 121, 110 | 0.5, 0.2, 4.7, 1.4 | 597 to 614 MB |
| a `local` journal | 55, 54, 59, 48 | 132, 121, 136, 117 | 0.1, 6.7, 6.8, 0.1 | 582 to 605 MB |
| the ratio | 1.09, 1.23, 1.17, 1.06 | 1.07, 1.13, 1.12, 1.06 | | |

That journal takes 349 MB, beside 629 MB in `roll/`. In one run each, rebuilding `roll/` from it took 20 seconds, and migrating release 6's folder took 7. An import that draws all 6 million slots again took 76 seconds, where release 6 took 61.

With a bucket that takes 50 ms a write, a registrar sent 1,830 to 1,845 mails a second in three runs (`go test ./internal/party/registrar -run '^$' -bench SlowStore -benchtime 1x`).

## The help desk

With 60 million members, 1,800 searches by id, name, address, first letters and mistyped words had medians of 4 to 16 ms by kind, and the longest took 72 ms.
Two very common words are the worst case. They took 5 to 13 ms in three runs on 6 million members, which suggests up to 130 ms at 60 million (`go test ./internal/party/registrar/store -run '^$' -bench Search -benchtime 20x`).

## In the browser

Chromium receives 105 KB in a whole vote, as `test/visit.test.ts` counts. `cd web && npm run measure` times the page's script, and `hustings bench mix --ballots 1000000` times a mixer's arithmetic on your own processor.
