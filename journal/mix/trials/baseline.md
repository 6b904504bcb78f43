# The baseline

The first commit that held a whole election on real processes, from the roll to a verified result, is
`fea27891371c19a92711f7b3e7e4802afdc98224`, "Rehearse a whole election on real processes". It already had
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

## The second release, measured alternately

100,000 voters at 2,500 a second, with every party on one otherwise idle machine of 32 vCPUs that has AVX2 but no AVX-512. Each pair ran three times in turn.
The new code was `3d02494` against the first release, and `0a1ffa9` against the baseline.

| | baseline | new | ratio | first release | new | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| close to verified, s | 19.1, 18.4, 18.7 | 5.8, 5.3, 5.7 | 0.30 | 16.0, 16.3, 16.1 | 6.1, 5.6, 6.0 | 0.37 |
| p99 wait, ms | 821, 590, 577 | 245, 250, 262 | 0.42 | 573, 480, 515 | 242, 243, 249 | 0.47 |
| `bench mix`: mix, in X | | | | 1.80, 1.86, 1.83 | 0.77, 0.81, 0.86 | 0.44 |
| `bench mix`: verify, in X | | | | 0.74, 0.77, 0.75 | 0.33, 0.31, 0.37 | 0.44 |
