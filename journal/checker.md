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
