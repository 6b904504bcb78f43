# Many boxes

Each ballot box cost about 0.65 s on three cores, whatever its size. With 256 boxes the mixers voted to move mixers that were at work, and no result came.

## The moves

Every box's deadline began at the close, and a mixer works on all boxes at once. So the deadline of the last box ran out while the mixer finished the others.
A mixer's deadline now starts again whenever a shuffle of its own joins the verified chain of another box. The deadline of the slices does likewise.

Only a verified link counts, and only once in each box. So a mixer that does nothing, or logs wrong shuffles, gains no time. One that hands in a true shuffle just before each deadline can hold the others for
one deadline for each box. Multiplying the deadline by the number of boxes would have given that to a dead mixer too.

With 1,500 ballots in 256 boxes and no faults, on three cores, one run gave a result after 106 s, with no vote to move anybody.

## The time

**The aim of 15 s for 128 boxes is missed.** Single runs on three cores of a busy machine, whose speed varied by a fifth or more:

| code | boxes | seconds | for each box |
| --- | --- | --- | --- |
| before | 32 | 14.7 | 0.46 |
| with the relay's heaps, under a profiler | 128 | 59 | 0.46 |
| at most 24 entries on their way from each mixer (chosen) | 128 | 48 | 0.37 |
| at most 6, under a profiler | 128 | 61 | 0.48 |
| at most 24, and no square roots ahead for short lists | 256 | 106 | 0.41 |
| that, with the new board | 128 | 55 | 0.43 |
| the fourth release, straight afterwards | 128 | 115 | 0.90 |

The boxes are already mixed at once, and the three cores are full. Thirteen nodes spend about 1.2 processor-seconds on a box between them, for its 35 entries and about 30 chunks. The profile is flat:

| work | share |
| --- | --- |
| making and checking proofs | 21% |
| HTTP and sockets | about 15% |
| the board's agreement, holds and signatures | about 15% |
| files | about 10% |
| Go's scheduler, with 13 processes on three cores | 10% |
| TLS handshakes | 8% |

The proofs alone take 12 s of the 15. So the aim needs one entry, and one batched check, for all of a mixer's boxes, which is another format. On machines of their own the nodes each spend about 0.1 processor-seconds on a box.

Two faults were worth fixing:

- **Slow entries made themselves slower.** One that took over a second went to every replica, over new connections, and each replica asked all the others to hold its lists. With at most 6 on their way, handshakes fell to 3%.
  The limit is 24 so that distance does not make it the bottleneck.
- **Short chunks travelled two at a time,** since each took half the window until its length was known. That does not show on one machine. On a simulated link, 600 of them took 300 round trips, and now take under 60.

## Halving the cost of a box

**The aim of 15 s is still missed.** These are seconds from the close to the verified result, with the whole system on three cores of a busy machine. "Before" is 22c2303a, or a commit just before it. A star marks a run under a profiler.
Most of the builds had a shortened last call, which comes before the close.

| election | before | after |
| --- | --- | --- |
| 1,500 ballots in 128 boxes | 61\*, 64 | 36\*, 32 |
| 1,500 ballots in 256 boxes | | 80, with no vote to move anybody |
| 100,000 ballots from 12 uneven regions, with 30 contests in 17 boxes | 71, 67 | 81\*, 71 |
| 300 ballots in 3,615 boxes, with 2 mixers and 3 replicas | | 191 |

The annual meeting gained nothing, and may have lost a few per cent. Its 300,000 papers spend their time in arithmetic.
The last row is the most boxes that 256 classes and 100 contests can make. There a mixer peaked at 2.0 GiB and a replica at 0.9, against 0.4 GiB with 256 boxes.

With 128 boxes, all nodes together took 175 processor-seconds before, and 100 after. The changes were timed only together. So this table gives no gains by themselves, but what each one aimed at, in the two profiles.

| change | work | before | after |
| --- | --- | --- | --- |
| A request to hold a list runs on after the quorum has answered. Ending it had cost its connection. | TLS handshakes | 8.5 | 1.9 |
| A mixer's feed encloses its short chunks, and is read less often. A small list travels whole, and keeps no link to itself. | HTTP's own loops | 21.7 | 8.1 |
| Mixers' and holders' signatures are checked by tables. | those checks | 10.3 | 5.2 |
| A check lingers for the other boxes too, so a list is weighed once, and mixers seldom check slices. | weighted sums | 18.6 | 13.7 |
| The folder of chunks is synced once for a blob. | that sync | 1.8 | 0.3 |
| A box's chain is worked out once for each change. | `newChain` itself | 1.5 | 0.6 |

**The roofline.** Three cores give 45 processor-seconds in 15 s. Weighted sums and signatures take 22, and writing, syncing and reading a file for each chunk on each node takes 15.
That leaves 8 for 4,480 entries, all the traffic and Go itself. So I still think that the aim needs one entry and one blob for many boxes.

I did not keep short chunks in memory, which would save about 4 s, because a replica finds a damaged file by reading it.

### Three faults that the long runs showed

- **A restarted mixer shuffled again where it had finished.** It acted on the log while it was still reading it, so an attempt looked open until its completion came. I killed six mixers among 128 boxes,
  and the one that was killed while decrypting repeated 164 steps. They gave the same bytes, so only time was lost. A mixer now reads up to the board's checkpoint first, and in the same run none repeated a step of a shuffle.
- **A completion waited behind the attempts of all boxes.** With 3,615 boxes the first one took 40 s of a deadline of 60. Each kind of entry now has its own queue, with 16 on their way.
- **A mixer's first shares wait behind all its proofs,** so the others could give up on the slices. A new link in any box now restarts that deadline too.
