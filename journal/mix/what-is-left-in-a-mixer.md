# What is left in a mixer

The aims were 0.85 of release 6's processor time for ballots of one element, and 0.7 for ten. **Both are missed: it is 0.92 and 0.85.** Each build mixed the same saved polls of version 6 in turn, with all thirteen nodes on four busy cores of a Zen 5.
The new build is e7c00657, which also has that day's other changes. Figures are processor µs a ballot, and each is one run.

| poll | build | median mixer | median replica | checker | seconds to the result |
| --- | --- | --- | --- | --- | --- |
| 263,000 ballots of one element | 6a4adab5 | 41.9, 42.0 | 35.1, 36.0 | 26.9, 28.2 | 35.7, 35.2 |
| | new | 38.3, 39.0 | 33.7, 34.4 | 27.8, 30.3 | 32.7, 33.1 |
| 50,000 of ten | 6a4adab5 | 206 | 186 | 153 | 34.2 |
| | new | 175 | 179 | 151 | 30.9 |

An earlier build, with huge pages for the buckets and with decrypting ahead, gave 0.93 and 1.01 for one element and 0.89 for ten, while the machine's load changed more.

`bench mix` of 2 million ballots ran on an otherwise idle machine with AVX2. These are the seconds of all its steps:

| cores | 6a4adab5 | new |
| --- | --- | --- |
| 8 | 17.3, 18.4, 19.5 | 16.3, 16.5, 16.8 |
| 32 | 7.3, 7.4, 7.5 | 6.5, 7.0, 7.2 |

So **32 cores take 0.42 of the time of 8, and the aim was a third.** With all 32 busy, the same work took 1.44 times the processor time, probably since they are threads of fewer cores. That alone allows no less than 0.36.

## The profile

These are processor µs a ballot of one element, for the median of seven mixers, after the [lighter own checks](lighter-own-checks.md). All thirteen nodes shared four busy cores of a Zen 5, with 263,000 ballots.

| work | µs |
| --- | --: |
| shares, and their check | 6.1 |
| square roots | 5.0 |
| checking eight lists by window sums | 5.0 |
| their weights and scalars | 2.2 |
| the proof | 6.6 |
| its check | 1.8 |
| the shuffle | 1.9 |
| its slice, and the slices' proof | 1.0 |
| files | 2.7 |
| transfers | 1.5 |
| the collector, the scheduler, the board and the rest | 5.5 |

Much of the last row is paid by the second. [On separate machines](trials/where-the-time-goes.md) the kernel and the tunnels took a fifth of a mixer's busy time, and first writes to fresh pages 3%. **So the group's arithmetic is the limit,** and in it the number of field multiplications.

## Each change's own gain

Ratios are medians of two variants in one program, which took turns on four busy cores, unless the row says otherwise.

| change | gain |
| --- | --- |
| Digits of 11 bits, so that a full scalar takes 24 windows in three passes, not 26 in four | 0.93 to 0.97 of a long sum's time, and 0.92 with short weights. **None is shown where thirteen nodes share four cores:** the additions took 0.85 of the time, relative to the square roots, and fetching buckets 1.25. |
| Thirteen fused multiply-adds in a product, not eight | 0.985 to 1.0 of a sum, and 0.985 of a share |
| Table entries and digits are picked without loops. | 0.97 of a share, 0.93 to 0.97 of ten, and 0.99 of a sum |
| One stored step for a block of commitments, in place of 64 | Storing steps took 0.2 µs, not 1.0, in the profile above. It is less with longer lists. |
| A mixer keeps the roots of short lists in memory. | About 0.4 µs there, for 100 MiB more. Lists of over 192 MiB are as before. |
| Roots are taken ahead on all idle cores but one, not on half. | Not timed. On separate machines, the first two mixers had used about four cores for 10 to 20 s after their proofs, while they were lists behind. |
| Tables are built in place, and lone commitments are spread over the cores. | Not timed by itself. With the other changes, the proof on 32 cores took 1.6 to 1.7 s, against 1.9 to 2.0. |

## Decrypting ahead was removed, and put back

A mixer worked out its shares of the likely last list on idle cores. But the mixers that end last have none. In both runs on separate machines, the last had done little or none of that work ahead.
On 32 otherwise idle vCPUs with AVX2, seven mixers and three replicas each had three cores of their own, and mixed 250,000 ballots. These are seconds to the verified result:

| | with it | without |
| --- | --- | --- |
| all alike | 12.7, 12.8, 14.2 | 12.8, 13.2, 13.4 |
| the second mixer has two cores | 14.4, 14.6, 15.0 | 14.1, 15.3, 15.4 |

It also slowed the last proof from 2.6 s to 3.6, since a step that had found an idle core kept it. The commit "Stop decrypting ahead" removed it. [Runs on separate machines](trials/where-the-time-goes.md) then showed idle cores that one machine had not, and "Decrypt ahead again" put it back.

Window sums stay: by count they save a mixer 16 of 24 additions for each element of most lists, which is a sixth of its time. Halves stay, though they were not timed again. They move the roots and the download of a column out of each hop, which is about 0.8 s of 6 by count.

## Before the close

Release 6 already took the first list's roots, derived the generators and built the tables while the poll was open. Everything else that a mixer computes needs its seed, or a list or proof that does not exist yet.
Larger tables were the one candidate left. Digits of 20 bits would save 2 additions of 15, for 870 MB in place of 126, which is over the estimate of `preview`. Smaller ones, which fit the cache, were 6% to 19% slower.

## A slow mixer

With two cores of three, the second mixer made the result 1.16 times as late. Putting the slowest first was not built. In the worst run on separate machines, its cores were full for 167 s of 174, so an earlier turn could have gained at most 7.

## What did not help

| attempt | time of a long sum |
| --- | --- |
| The buckets lie in one huge page. "Cut long scalars into digits of 11 bits, with the buckets in one huge page" added it, and "Leave the buckets in small pages" removed it. | 0.93 to 0.98 in two trials, and 0.96 to 1.14 in later ones. In a rehearsal it added about 0.7 µs of page faults. |
| digits of 12 and 13 bits | 0.95 and 1.19, with 262,144 terms |
| every product fused, at the price of copies | 1.07 to 1.10 |
| buckets moved as whole vectors, and unrolled | 0.97, for 60 lines |
| the next buckets touched early | 0.93 to 1.29 |

I took the cache for the limit, and was wrong: with every digit forced into 16 buckets, a sum was only 5% faster.

Counted, and not built:

- Affine additions in the shuffle's table would save about a tenth of its arithmetic, for a second curve model.
- Weights from AES would save about 2%, for a change of the record and of both checkers.
- A slow mixer could fetch its roots from replicas, and save up to a tenth. Replicas would have to keep them, and the links are the limit on quiet machines.
- Files that are made ready during the poll would hide the first writes to fresh pages. This machine does not have that cost, so the gain could not be measured.

**Narrow links were not tuned.** The machine could add no delay to a link, and [earlier gains in simulation](trials/the-mix-beside-the-fourth.md#narrow-links) had shrunk on real ones.
