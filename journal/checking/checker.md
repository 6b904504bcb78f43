# The checker and its engine

## The problem

Mixers, replicas and the checker must agree on the valid chain, and all three are on the path from the close to a verified
result. The chain is defined entry by entry, but checking it that way is slow: proofs land in bursts, out of order, and
seconds after their lists have begun to travel.

## One replay, and a cache of verdicts

A proof's verdict is about its own statement, wherever it stands. So the engine keeps verdicts by entry, and replays the
mixers' entries from the start at every change, taking each unchecked proof to be valid. The replay is final up to its first
unchecked link, and the links after that are the work to do next. Honest mixers write a few dozen entries, so replaying is cheap.

Batching, checking out of order, a mixer's self-check and previews of entries that are not yet logged then only fill the cache
sooner, and cannot change the chain. `TestTheChainDoesNotDependOnTiming` holds the engine to that.

A worker that takes the entries in order and blocks on each proof was the first sketch. It was not built: it cannot batch, and
a preview whose chunks never come would stop it. A running job is now cancelled when the plan no longer includes it.

## What batching gains

CPU microseconds a ballot for seven mixers, on SIMD arithmetic and a busy AMD Zen 5. The first column is seven times the figure
of `hustings bench mix` at 500,000 ballots. The second is 8 cores times the wall time of that step in a cold check of 6 million,
so it includes reading and hashing the lists, and is good to about 3 µs.

| | one proof at a time | all that are waiting, in one pass |
| --- | --- | --- |
| shuffles | 41 | 29 |
| decryptions | 19, before any plaintext is made | 15, with the plaintexts and the count |

Keeping a running sum of the shares would let each decryption be folded in as it lands. It needs 6 million decoded points,
about a gigabyte, and all seven mixers decrypt at the same time anyway. So the engine opens the list in one pass once every
mixer's entry is logged or previewed. Until then it checks logged decryptions alone, so that a wrong one is named early.

## Shuffles that the chain passes by

The first rule was to check only the completions that the chain reaches. In a pipelined cascade that misses a second cheat, whose
wrong shuffle was of the first cheat's list. The checker now checks every completion whose input is in the record, after all
other work. Mixers and replicas leave out those that can no longer join the chain, so a cheat cannot delay the result this way.

## Reading the log

A batch of 52,000 entries is 26 tasks, which would leave 8 cores idle for a fifth of the time. So up to three batches are
checked at once, while an earlier one is applied. Checking ahead has a trap: a claim that is checked before its keys are applied
is checked again, alone and on one core. The reader therefore waits at each entry that brings keys.

## Figures

A production record of 6 million ballots and seven mixers (6.9 GB), with `GOMAXPROCS=8`, one run each, on 32 Zen 5 cores under a
load average of 30 to 110. `go test ./audit -run '^$' -bench Verify -ballots 6000000 -record DIR` makes such a record.

| from | wall | of which log, shuffles, decryption | CPU | peak memory |
| --- | --- | --- | --- | --- |
| a folder | 105 s | 72, 22, 11 s | 787 s | 1,513 MiB |
| a web server on the same machine | 135 s | 88, 36, 11 s | 841 s | 1,371 MiB |

The folder run kept 7.5 of its 8 cores busy. One core was not timed at this size. At 100,000 ballots, one core took 11.4 to 12.2 s
and eight took 2.6 to 2.7 s over three alternating runs, which is only 4.4 times as fast. Eight kept about 6 cores busy there, and
used a third more CPU time.

## Version 2: a cold check

A record of 6 million ballots (5.8 GiB), from a folder, with a cold page cache, on 8 vCPUs of a Zen 5.

| code | wall | CPU |
| --- | --- | --- |
| the new arithmetic, banded proofs and slices | 76.6, 77.6, 78.4 s | 538 to 555 s |
| with less garbage, and 256 readers of the folder | 64.4 s | 456 s |
| the same, collecting at 70% growth in place of 40% | 72.7 s, in 1.8 GiB | 450 s |

Sampling the processors showed up to 18% of their time in the kernel and 5 to 10% idle. The check allocated 20 KB a ballot, and 40% of that was scratch for
the sums over credentials, which is now reused. I put the idle time down to the readers: each of the eight waited for a core after every file, behind three batches of checks.
The two changes were measured only together. The last row shows how much the disk varies between runs. With the roll also read ahead, three runs took 59.7 to 61.6 s.

### On 32 cores

The aim was 20 times the speed of one core. The benchmark machine has 32 vCPUs with AVX2 only, but 32 separate copies of a one-core job finish only 21.4 times as
much work as one does, so its vCPUs share cores. At 1.5 million ballots, before the two changes above:

| | 1 vCPU | 16 | 32 (three runs) | times as fast |
| --- | --- | --- | --- | --- |
| a mixer's six steps in `bench mix` | 105.6 s | 7.9 s | 5.3, 5.6, 5.6 s | 18.9 to 19.9 |
| `hustings verify` | 263 s | 22.8 s | 16.0, 16.2, 16.2 s | 16.3 |

The check kept 25 of the 32 busy. At 2 million ballots, where it took 19.9 and 21.6 s unchanged, these did not help beyond that spread: four or six batches ahead (19.9, 22.3 s),
spans of 32 to 64 MiB (19.5 to 20.3 s), and cutting each list into whole waves of tasks (20.5 s). Collecting at 200% growth gave 16.8 s in one run and 19.8 in another, for two
to three times the memory.
