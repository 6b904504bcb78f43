# Meetings on separate machines

## The question

On one machine the groups and the devices share their cores, and have no link between them. With a machine for each group, how soon do 20,000 members see a motion and its result, also at 40 ms and through the loss of a site? How many can be present before a result takes 5 s?

## The method

The machines were virtual, on AMD EPYC with AVX-512, with round trips of about 4 ms and no cap on their links. Replicas and mixers had 4 cores each. Issuers, intake nodes and the chair's machine had 8, and the devices had 14 machines with 72 cores in all.
Every device kept its own TLS connections. Rounds were prepared ahead, and nine in ten of those present voted, 60% of them in the first 3 s. The times leave out a phone's own checks. Each row is one run, and all but the fifth passed the history check.

## The runs

| present | build | rounds | seconds until 99% are shown the motion | seconds from Close to a verified result | making the keys |
| --- | --- | --- | --- | --- | --- |
| 20,000, with devices on only 4 machines | 8b5f65c1 | 6 | 0.55 to 3.31 | 1.58 to 2.56 | 1.0 to 2.1 |
| 20,000, at 40 ms | a3fc3e48 | 6 | 0.61 to 0.78 | 3.31 to 4.42 | 2.7 to 3.3 |
| 20,000 | a3fc3e48 | 60 | 0.34 to 2.04 | 1.42 to 3.02, with a median of 2.03 | 0.7 to 2.1, and once 11.1 |
| 40,000 | a3fc3e48 | 4 | 7.44, then 0.64 to 1.38 | 2.30 to 3.55 | 1.0 to 1.4 |
| 64,000 | a3fc3e48 | 4 | 11.8 to 14.3 | 3.80 to 4.23 | 1.0 to 1.7 |
| 64,000, with `GOMEMLIMIT=8GiB` | 11063bc4, with the fix below | 4 | 1.59 to 5.70 | 3.34, 3.47, 3.99, 5.58 | 0.7 to 1.9 |

In the run of 60 rounds, other tenants took 1% to 25% of each server. All 1,077,844 ballots were counted, and 59 results came within 3 s. The servers together held 9,063 MiB after round 5 and 8,826 after round 55. After the fault below they held up to 9,393, and 8,984 at the end.

**A site was lost** 3 s into round 57: a replica, an issuer and a mixer were killed for good. The round was void 32 s later. The next one had been put 15 s after the loss, and the void one was put again after 27 s. The slowest keys and the one result over 3 s were those of that next round.

## What limits the hall

**About 64,000 can be present, and the limit here is open files.** These machines allow a process 20,000, and would not raise that. An issuer's server then holds 15,000 connections, a device can need two, and there are five issuers. So 100,000 was not tried.
The result takes about 1.2 s, and 0.05 s more for each thousand ballots, so on these cores it would pass 5 s near 80,000 present.

The first run of 64,000 was past the limit that servers then had. Issuers spent 6 to 7 cores on devices that kept coming back, 37 votes went without a receipt, and an issuer's machine grew from 1 to 8 GB.
That showed that [dropped connections stayed in memory](../../voting/bugs/dropped-connections-stayed-in-memory.md). With that fixed, and more of the files for devices, everyone was served and memory was level.

The slow first round of 40,000 was not reproduced. The likely cause is that all devices ask a second issuer 30 s after the last news, which doubles the connections at one moment.

Two runs are left out, since the devices' machines ran out of files before the first round.
