# The tail of the mix

Of four small changes of order, one is kept, and **no gain in the time to the result is shown** for it. Another took 200 Mbit/s and 40 ms from about 180 s to 175, but lengthened the queue at 1 Gbit/s. No check and no format changed.

## The question

At 6 million ballots and 1 Gbit/s, a hop takes 4.3 s where the first shuffle takes 2.5, and the last list is 19 s from the result. What do those seconds wait for, and which changes of order shorten them?
On one machine all thirteen nodes share their cores, so no order matters there. The smallest set that answers it has 8 cores and a link for each replica, mixer and checker, and thirteen machines to fill the poll.
Those thirteen then mixed a poll of 2 million over narrow links. All were virtual, on AMD Zen 5, and their traffic used some of their cores.

## What the result waits for

It waits for the cores of the last two mixers, which are full from their turn to their shares. In one run of 71c1c854, of 47.7 s, the last mixer's machine spent these processor-seconds, by `perf`:

| work | seconds |
| --- | --- |
| checking eight lists against window sums | 50 |
| its proof | 43 |
| its shares and its slice | 41 |
| square roots | 32 |
| fetching, serving, and the machines' tunnels | 30 |
| writing files, of which 14 are first writes to fresh pages | 18 |
| its shuffle | 15 |
| the rest | 14 |
| idle | 133 |

Most of the idle time comes before its turn, when it has nothing to work on: a seed may not exist before its input, and a list cannot be weighed before two proofs. A faster hop only moves downloads and roots to after the turn.
By that count a second off the hops takes a third to a half of a second off the result, which would explain why [halves](../hops-by-halves.md) and a busy mixer's rest from relaying showed no gain. So pacing was not built.
About 15 idle seconds fell within its shuffle, proof and checks, and only those are there for a better order to win.

## The changes

| change | gain by itself |
| --- | --- |
| The last mixer decrypts its own list ahead. It used to learn of that list only from its own completion. | On narrow links, with the next row, its shares were ready 0.2 s after its chain was verified, against 5.0 s in [the earlier run](the-mix-beside-the-fourth.md). The result gains little by that, since the shares then take 10 s to travel. |
| Removed (6f28e85f): decrypting ahead starts when any core is idle, not when five of eight are. | Not shown. The last mixer's shares came sooner after its chain in some runs, and its proof and checks later. |
| Removed (451dcf20): a proof's scalars lie in huge pages. | Not shown. Their first writes took one mixer 1.6 processor-seconds, and another none, with or without it. |
| Removed (6e1726c0): a link of about 200 Mbit/s keeps eight or nine chunks in flight, not five. | It carries 19 MiB/s in place of 17.5. See the next table. |

Seconds from the close at 2 million ballots, 200 Mbit/s and 40 ms. Each run passed its history check.

| relay | verified |
| --- | --- |
| 71c1c854 | 64.1, 64.3 |
| the first three changes, and a mixer relays 0.95 of what its hop brings, not 0.6 | 64.1 |
| that, with a queue of 400 ms up to a window of 12 MiB | 59.5 |
| that, with the long queue for replicas only | 66.4 |
| 0.6, and a queue of 400 ms for windows of 2 to 8 MiB (6e1726c0) | 61.7 |

By count, the third row would double the queue at 1 Gbit/s and on the narrowest links, where entries wait in it. I expected the last to leave those links alone. But its window overshoots as it grows:
in one run of five, `TestAWideLinkKeepsAShortQueue` saw 157 ms, where it allows 150. A window that grows more gently near 8 MiB might keep the gain.
Replicas download a list more than mixers do, and end 10 s later at 6 million. But with the long queue for them alone they starved the mixers, who then ended last.

At 6 million the build with all four changes took 174.9 s, in one run. The 180.4 s are from other machines of the same kind: my own run of 71c1c854 is void, since I narrowed its links after its close.

## The runs at 1 Gbit/s

Seconds from the close until three replicas had counted, in the order of the runs. The last column is the most that the host took from one mixer in the run's last 35 s.
Runs with a star left out the rehearsal's history check, and all but the first of them had a checker that took the ballots on trust.

| build | counted | time stolen |
| --- | --- | --- |
| 71c1c854 * | 47.7 | 15% |
| three changes, and 0.95 relayed * | 62.6, 51.3 | 27%, 17% |
| three changes * | 44.4 | 12% |
| 71c1c854 * | 45.8 | 7% |
| all four * | 68.8 | 48% |
| 71c1c854 * | 51.8 | 11% |
| all four | 54.1 | 12% |
| 71c1c854 | 49.7 | 10% |

## What did not help, or was not built

- Unrolling the loop that folds digits for window sums took it from 52 ns a row to between 38 and 51.
- Tallying plaintexts as they arrive would save about 0.5 s, for a second path into the count.
- Mixers can skip lists only if proofs come in pairs again. That changes the record and what a mixer has checked before it decrypts, and it remains the one large step.
