# The fifth release, timed on one machine

These runs used a quiet machine of 32 cores (AMD EPYC vCPUs with AVX2, 128 GiB, 20,000 files a process), which held all the nodes and the load. There were three sittings, each on a fresh machine, with no run to warm up.
No run is left out. **The goals for cost, waits, rate and service under a crowd were all missed.** Nothing was profiled, so what gave way is read from the cores that each role kept busy.
Every run is from before 6cf7f850 and ab9d83e1, which changed how a crowd is served.

Each rehearsal passed its history check, except for five that my own time limit ended. Those are marked "ended", and have no check.
In runs marked †, the vCPUs waited 75 to 289 s in all for the host's, against at most 5 s in the others, so those figures are too gloomy by an unknown amount.

Each rehearsal is `bin/hustings rehearse W --dir run`, after `make build`, with these flags where the text names them:

```sh
F='--new-devices 1 --fresh-tls'
FRONTS='--fronts 10 --ballot-fronts 3'
CORES='--cores board=0-2 --cores issuer=3 --cores intake=4 --cores mixer=5-6 --cores checker=7 --cores voters=8-31'
```

## Against the fourth release

The two commits ran in turn, three times each. W is `docs/workloads/cost.json` with seed 4. Workload A has 30,000 members, 25 s at 1,000 a second, and `$F`. Workload B has 130,000 members and 40 s at 3,000 a second, on shared connections.

| measure | 3dc2007e | 1b82aa20 | ratio of medians | goal |
| --- | --- | --- | --- | --- |
| A: processor ms a voter | 16.9, 16.5, 16.5 | 13.7, 13.0, 13.2 | 0.80 | 0.4 |
| A: the same in X | 218, 253, 234 | 176, 199, 187 | | |
| A: median wait, ms | 226, 206, 204 | 168, 160, 162 | 0.79 | |
| A: p99, ms | 1,188, 429, 418 | 243, 234, 304 | 0.57 | |
| B: processor ms a voter | 5.49, 5.33, 5.35 | 5.63, 5.44, 5.50 | 1.03 | |
| B: median wait, ms | 194, 187, 189 | 225, 213, 219 | **1.16** | |
| B: p99, ms | 260, 249, 249 | 314, 295, 316 | **1.26** | 0.5 |
| B: seconds from the close to a verified result | 8.9, 8.1, 8.5 | 7.3, 6.8, 6.4 | 0.80 | 0.55, at a million |
| B: a mixer's processor seconds after the close | 23.6, 21.6, 22.9 | 19.3, 18.0, 16.9 | 0.79 | |
| B: a replica's | 15.8, 14.4, 15.3 | 13.2, 12.1, 11.5 | 0.79 | |
| B: the checker's | 17.2, 15.1, 16.1 | 12.4, 10.9, 10.5 | 0.68 | |

A voter's processor time is that of every node but the checker until the close, with the set-up. The fourth release does not report X, so both columns use the X of the fifth's run in the same turn: 78, 65 and 71 µs.
Without the set-up, a voter of A cost 12.3 ms: 5.0 at the replicas, 4.1 at the issuers, 2.0 at the intake nodes and 1.2 at the mixers. The replicas alone take three quarters of what the goal allows.
On shared connections, voters wait longer than they did in the fourth release.

One later run of each at b8e0be5c † gave 14.9 ms a voter and a p99 of 470 ms for A. For B it gave 5.78 ms, a median of 236 ms, a p99 of 340 ms, and 7.5 s from the close.

## The board alone

This is `go test ./internal/party/board/speed -bench Entries -benchtime 1x -rate R -seconds 5`, with the Makefile's toolchain. The goal was 60,000 entries a second at a p99 under 150 ms.

| R | commit | entries a second, with the last waits | median, ms | p99, ms | cores a replica |
| --- | --- | --- | --- | --- | --- |
| 6,000 † | 78f29c17 | 5,887 | 43 | 71 | 1.2 |
| 20,000 | 85b856e0 | 19,376 | 114 | 167 | 2.1 |
| 30,000 | 78f29c17 | 28,240 | 188 | 278 | 2.5 |
| 40,000 | 85b856e0 | 36,604 | 261 | 358 | 3.3 |
| 45,000 | 78f29c17 | 40,160 | 310 | 541 | 3.6 |
| 50,000 | 85b856e0 | 44,062 | 335 | 515 | 4.0 |
| 60,000 | 1b82aa20 | 45,373, 47,591, 49,259 | 839, 591, 506 | 1,780, 1,120, 1,049 | 4.1, 4.3, 4.4 |

## Both quorums, with one replica dead

W is `cost.json` with 40,000 members and 13 s at 3,000 a second, on shared connections, and `board:3` destroyed at `voting+3s`. The two ran in turn. The mixers only followed the log, and were not mixing while voters waited.

| measure | strict, at 78f29c17 (the first †) | `--board-quorum plain`, at 85b856e0 |
| --- | --- | --- |
| median wait, ms | 255, 239, 243 | 215, 214, 218 |
| p99 of the 10 s after the death, ms | 387, 345, 365 | 299, 293, 287 |
| processor ms a voter, without the set-up | 6.03, 6.02, 6.01 | 4.77, 4.81, 4.79 |
| seconds from the close to a verified result | 2.5, 2.7, 2.5 | 2.7, 2.6, 2.6 |

Both stay under the 600 ms that the board may take after a replica's death.

## The rush

The goal was 5,000 new devices a second at a p99 of 500 ms. W is `rush-5000.json` with other arrivals, a roll just large enough, and 2 s of thinking in place of 10 (1 s in the last row). All have `$F`, and each ran once.

| commit | arrivals a second | flags | served a second | p99, ms |
| --- | --- | --- | --- | --- |
| 78f29c17 | 2,000 for 10 s, 5,000 for 20 s | `$FRONTS` | 1,340 to 1,670 while the crowd stood | 44,418 |
| 85b856e0 | 1,500, 2,000, 2,500, 3,000 and 3,500, for 10 s each | `$FRONTS` | 1,164, 1,745, 1,913, 1,997, 1,935 | 431, 2,670, 8,255, 14,981, 15,082 |
| 78f29c17 †, ended | the same | | 1,440 to 1,940 | |
| d5799164 †, ended | the same | | 1,190 to 1,740 | |
| b8e0be5c † | 1,500 for 30 s | `$FRONTS` | all | 615 |

So this machine holds about 1,500 a second at a p99 near half a second, and its limit is about 1,950. The cores gave way: the nodes took 21, and the load 7 to 9.
At 5,000 the claim fronts rose from 6 cores to 10 and the load to 11, while service sagged to 70% of the limit. The load itself started voters up to 10 s late.

## Ten times the limit

W is `tenfold.json` with other arrivals, under `$F $CORES`. The goal was 90% of the limit in every 10 s.

| commit | arrivals a second | thinking | ballots a second, in each 10 s |
| --- | --- | --- | --- |
| 85b856e0 | 150, 250, 350, 450 and 550, for 10 s each | 1 s | 132, 233, 333, 393, 408 |
| 78f29c17, ended | 200 for 10 s, 4,075 for 60 s | 10 s | 258, 291, 249, 281, 280, 283 |
| d5799164, ended | 200 for 5 s, 4,000 for 5 s | 1 s | 392, 363, 303, 360, 356 |

The limit is about 408, where the issuers' one core is full. Under ten times that, service was steady at 61% to 71%. I did not wait the quarter of an hour that the crowd needed to drain.

**The close came late after a crowd.** In the last run here, and in the rush at d5799164, the poll stayed open for about 50 s after the last ballot. The rush at 78f29c17 without `$FRONTS` was still open after 30 s or more.
That is why they outran my limits. All three had their fronts inside the issuers, and the crowds at separate fronts showed no such delay. I did not find out whether it is a device, or a poll that is rightly held open after an outage.

## Twice the fronts

Five fronts shared one core, or ten shared two, and everything else had the cores from 2 up (from 4 up in the first row). W is `rush-5000.json` with steps of 10 s and 1 s of thinking, under `$F`.

| commit | fronts | arrivals a second | served a second |
| --- | --- | --- | --- |
| 85b856e0 | 5 | 400, 600, 800, 1,000 | 346, 570, 763, 725 |
| d5799164, ended just after the checker accepted the result | 5 | 600, 1,000, 1,400, 1,700 | 445 to 564 while the crowd stood |
| b8e0be5c | 10 | 600, 1,000, 1,400, 1,700 | 525, 944, 1,293, 1,344 |

The fronts' cores were full in both finished runs. The best 10 s rose by a factor of 1.76. Five fronts under twice their limit sagged to about 60% of it.

## One process down

One run at b8e0be5c † took `one-down.json` at 1,200 a second for 160 s, with 1 s of thinking and each fault 15 s earlier, under `$F $FRONTS --balancer packaging/proxy/haproxy.cfg`.
All ten faults fired and the history check passed, but **it does not measure the goal of 1 s.** The machine was behind before the first fault, with a p99 of 9 s in the first 10 s.
I had taken the rate from runs without HAProxy, which here used 5 cores, and the host was at its busiest. The p99 after a fault was 13 to 26 s, which is the backlog. It needs another run at a lower rate.
