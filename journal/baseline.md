# The baseline

The first commit that held a whole election on real processes, from the roll to a verified result, is
`fea27891371c19a92711f7b3e7e4802afdc98224`, "Rehearse a whole election on real processes". It is tagged `baseline`. It already had
the SIMD arithmetic, the pipelined cascade and batched checks, so later gains over it are modest.

"Later" below is `bcb2f09`, the last commit that changed code before the first release.

## A million voters on one machine

2,500 voters a second for 400 s on production groups, with all 20 nodes, the checker and the generator on one AMD Zen 5 of 32
cores. One run each. Both counted all 991,602 saved ballots.

| | baseline | later |
| --- | --- | --- |
| close to verified | 37.0 s | 33.8 s |
| wait: median, p99, longest | 114, 166, 244 ms | 101, 140, 225 ms |
| peak memory of a replica | 1,807 MiB | 1,258 MiB |
| of a mixer | 1,548 MiB | 1,014 MiB |
| of the checker | 851 MiB | 1,028 MiB |
| of an intake node | 113 MiB | 246 MiB |
| of an issuer | 52 MiB | 162 MiB |

A poll of 2,000 voters passed at the baseline on both suites, on a busy machine: 2.3 s from close to verified on production groups, and 0.8 s on
`test-small`.

## Measured alternately

150,000 voters at 2,500 a second, three runs of each commit in turn, on an otherwise idle machine of 32 cores. That machine has no
AVX-512, so this is the portable arithmetic.

| | baseline | later | ratio of medians |
| --- | --- | --- | --- |
| close to verified, s | 27.2, 28.4, 25.4 | 22.4, 22.0, 20.4 | 0.81 |
| p99 wait, ms | 861, 539, 544 | 512, 438, 384 | 0.80 |
| CPU of the whole run, s | 2,565, 2,600, 2,511 | 2,398, 2,393, 2,340 | 0.93 |

The cost is memory: issuers and intake nodes hold two to three times as much, since they collect garbage less often.

One machine hides most of the later work, which was on links and idle cores. Across machines at 6 million ballots, the time fell from 105 s
to between 72 and 79 ([the steps](close-to-verified.md)). Those runs were not alternated, and the first was of a commit after the baseline.

## What failed

The first comparison used the whole million on the machine without AVX-512, with a limit of 10 minutes a run. The mix alone took about
160 s there, since 13 parties check everything on the same cores. Three runs timed out and one was cut off, which left one of each: 156 s
for the baseline and 169 s for a commit from before the tuning. That shows nothing, so the poll was made smaller.
