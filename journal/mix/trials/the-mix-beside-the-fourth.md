# The mix beside the fourth release's, on the same machines

At 6 million ballots and 1 Gbit/s, a verified result came **48.5, 53.2 and 52.1 s** after the close. 3dc2007e took **73.0, 68.6 and 67.2 s** on the same machines. By the medians that is 0.76 of its time, and **the goal was a half.**
At 200 Mbit/s and 40 ms it took **180 s, and the goal was 145.**

## The question

1. What part of 3dc2007e's time does the mix of 6 million ballots take, on the same machines? [The last runs](fifth-mix-on-separate-machines.md) lacked that release.
2. What does a mixer's processor do there besides arithmetic?
3. Why do links of 200 Mbit/s and 40 ms carry only two thirds of their rate? One machine has no delay to offer.

The first two need a machine of 8 cores for each replica, mixer and checker, and 64 cores to fill the polls. The third needs thirteen small machines.

All were virtual, on AMD Zen 5, and their traffic used some of their cores. **Other tenants took up to half of some mixers' time,** most of all the fifth's, and more in some runs than in others. So a difference of 2 s between two runs shows nothing.
Each release filled a poll of its own with 5,949,788 ballots, and mixed it again and again. Every run passed its history check. The new builds were 1a5831a6 with the changes below, and without that day's other work.

## The runs

Seconds from the `close` entry, at 1 Gbit/s, in the order of the runs:

| build | the last list is made | verified |
| --- | --- | --- |
| encoding without roots | 34.1 | 61.1 |
| **3dc2007e** | | **73.0** |
| window sums too, from here on; busy mixers relay | 34.5 | 53.6 |
| busy mixers neither relay nor fetch; much time stolen | 36.0 | 59.6 |
| memory got early, from here on; halves; busy mixers do not relay; one mixer at half speed | 29.1 | 60.1 |
| **3dc2007e** | | **68.6** |
| no halves; busy mixers relay | 32.0 | 51.6 |
| halves; busy mixers do not relay | 28.1 | 48.9 |
| **all that was kept** | 29.0 | **48.5** |
| **3dc2007e** | | **67.2** |
| **all that was kept** | 30.1 | **53.2** |
| the same, with the third mixer killed at 85% of its shuffle | 29.2 | 48.9 |
| **all that was kept** | 30.0 | **52.1** |

The killed mixer's hop took 6.2 s, and 4.1 and 5.7 s in the runs on either side. So a kill costs less than the runs differ, and the goal was 8 s.
In the new builds the `close` entry came 2.1 s after the closing time. In the run with the kill it came after 7.7 s, before the kill, and I did not find why.

At 200 Mbit/s and 40 ms, one run without halves took 181.5 s, and one with them 180.4. Halves brought the last list from 113 s to 73, but everyone must still download all seven.

## Each change

| change | gain by itself |
| --- | --- |
| [The shuffle encodes without square roots,](../encoding-without-roots.md) and its tables are built during the poll. | The first mixer's shuffle took 2.2 to 2.6 s. On other machines of this kind it had taken 3.3 to 3.9. |
| [Mixers check lists against the replicas' window sums.](../window-sums.md) | A list takes a mixer 1.0 s, not 2.3. |
| A mixer gets its shuffle's memory while it waits for its turn. | First writes to fresh pages were 24% of a hop's processor time, at about 4 ns a byte. This moves a third of them out of the hop. Most of the rest are the kernel's, for files. |
| [Hops by halves](../hops-by-halves.md) are back, and each half is hinted to everyone. | The last list came after 28.1 to 30.1 s in six runs, against 32.0 in the one like run without. **A gain in the result is not shown:** that run took 51.6 s, within the others' range. |
| A busy mixer relays again. d7565abb had stopped that, and 339cf629 removes it. | None either way. With that rule, hops were about 0.4 s shorter, attempts 0.15 s slower, and proofs reached the log up to 2 s later. |

## The critical path now

In the run of 48.5 s:

| step | seconds | what bounds it |
| --- | --- | --- |
| the first shuffle | 2.6 | the processor |
| six hops | 26 | Each has 0.3 s for the attempt, and 3.3 to 5.5 s on full cores. |
| the last proof | 6 | the processor |
| the last mixer checks five lists | 5 | Their sums come only after its turn has begun. |
| its shares | 4.5 | the processor |
| the slowest mixer catches up | 2 | its whole work, of about 38 µs a ballot |
| the slices' proof, and the count | 2 | the replicas' processors |

**Half of the old time would be about 35 s, and this design does not reach that.** Every node needs 24 s to download the lists, and the last mixer has 16 s of work that cannot begin before its own hop ends.
The one large step left is for mixers to skip lists, as version 3's pairs did. Two cheats could then get a list decrypted and pinned that the replicas reject, so mixers would need the replicas' word first. I did not build it.

## Narrow links

Plain HTTP transfers between all twelve machines carried 20 to 22 MiB/s of the links' 23.8. So the lists and proofs alone need about 133 s there, and the shares 8 more. **The goal of 145 s leaves no room for anything else.**

A small program passed seven lists along the chain through the relay alone. Seconds until a node had them all, one run each unless two are given:

| relay | lists of 120 MiB | of 364 MiB |
| --- | --- | --- |
| as it was | 62.0, 61.9 | over 155, with 93% done |
| a mixer relays half as much as its hop brings, not 0.9 | 59.7 | |
| that, and a hop comes only from its maker | 60.6 | |
| those two, and a late peer keeps its share of the window | 57.4 | |
| that share alone, and a queue twice as long | 55.3 | 146.0 |
| all four | 55.2, 55.0 | |
| all four, with a still longer queue, and 1.2 s before a piece is asked for again | | 138.2 |

- **Peers' windows collapsed.** A peer is late whenever all want its rare chunks. Each window fell to about 200 KiB, and together they no longer filled the link. A peer whose window never grew is still cut back, or a narrow uplink sends too much twice.
- **About one piece in twenty was fetched twice,** since a whole chunk can wait behind ten others at its sender.
- **One urgent chunk held up a hop for 7 s** in one trace. My guess is that it had been asked of a busy third node.
- **Wrong guesses.** I expected small pieces to fill the links. They changed nothing, and with long patience they were a quarter slower. Reno in place of BBR gained 4%. Pacing at the sender was not built.

The relay in the program has the last row's rules, with shorter queues and patience, so that an entry at 1 Gbit/s does not wait long. In the whole mix it gained less than alone: hops took 17 to 19 s in place of 21, but the other links still carried only about 18 MiB/s.

## Sizes

`hustings bench mix --ballots 60000000` shuffled, proved, checked and decrypted on one of these machines in 158 s, and peaked at 7.4 GiB. It now keeps long lists in temporary files.

Peaks in the last four new runs (the checker's in the first), in MiB:

| role | memory | disk | disk for each million ballots |
| --- | --- | --- | --- |
| replica | 2,030 to 2,280 | 6,180 to 6,630 | 1,114, with the log and the roll |
| mixer | 1,770 to 2,700 | 3,800 to 5,230 | 879 |
| checker | 1,610 | not reported | about 720, by count |

A replica's files of roots now stop at two lists, since the first 768 MiB stay in memory. A mixer that falls far behind may hold the roots of seven.

## Many boxes

1,500 ballots in 128 boxes took 58 s on three cores, under a profiler, and **nothing was done about it.** The profile is as flat as [before](../many-boxes.md): checking proofs 15%, storing chunks 7%, TLS handshakes 5%.
