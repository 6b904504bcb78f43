# Transfers that follow the link

## The problem

The relay, the roll's upload and `export` each ran a fixed number of chunks at once under a fixed time limit, and the relay asked a further peer every 600 ms.
With one mixer at 2 Mbit/s, an input of 2 MB took 116 s. A mixer at 100 Mbit/s needed 100 s to get one entry into the log, since 33 MiB of chunks stood in front of it.
A roll of 13 MB was never published over 2 Mbit/s, and `export` failed at 3 Mbit/s. [Moving the lists](relay.md) has the design that this replaces.

## The design

The receiver decides. It has one window of bytes for its own link, and one for each peer. A window grows while pieces arrive within 200 ms beyond the round trip,
and shrinks while they are late. Where a chunk is too much for a window, it is fetched in ranges of 8 KiB or more, each from whichever peer is best then.

- **A held-up request does not make its piece late.** A node whose uplink is full would otherwise shrink its downloads to nothing. Each answer says when its request came, and only changes in that delay are used, so the clocks need not agree.
- **One late peer does not shrink the node's window.** It takes two.
- **A narrow uplink sends each byte once.** It refuses a small piece that it has just sent to someone else. Without that, seven readers of 8 MiB took 21.8 MB from a 2 Mbit/s uplink, and with it 9 to 11.
- **Pieces from several peers that fail the hash blame nobody.** The chunk is then taken from one peer alone.
- **Only a transfer that has stood still for 15 s is given up.** A second peer is asked when a piece is overdue and the window has room.

Dropped on paper: a sender that watches its own socket's queue, which works on Linux only; and priorities as different targets for the delay, which need no reservation but take about a second to yield, most of a column's hop.

## What failed

All from `TestCascade`, whose links are now single deep queues, where they used to share packet by packet. Single runs with 7 mixers and lists of 32 MiB at 200 Mbit/s, where the links need 10.7 s:

| setting | every list on every node |
| --- | --- |
| windows stretched by the time that requests were held up, and pieces of half a window | 16.2 s |
| the same, with a target of 100 ms | 15.4 s |
| no stretching, 100 ms | 14.5 s |
| no stretching, larger pieces, 200 ms (chosen) | 14.7 s |
| the same with 100 ms | 14.3 s |

Stretching fed the queues that held the requests up. A looser target for peers with a small share made it worse still, and had chunks fetched twice. The target stayed at 200 ms because a request
takes about 70 ms on a busy machine, which the simulation leaves out.

**A wrong step.** Full-size chunks made that test slow, so I cut it to three mixers. A review by a model found that at seven, background copying starved the sixth hop, which took 9 s for 2.
A reservation of at most 400 ms had lapsed once, and never recovered. Real machines [showed the same](columns.md#on-separate-machines). The test has seven mixers and its old limits again, on chunks a sixteenth of the size, and takes 5.6 to 5.7 s against the old relay's 5.5.
With full-size chunks (`-shrink 1`) it takes 6.8 s, which misses its limit of 6.6.

A chunk's pieces come one after another. So with its uplink full too, a node at 2 Mbit/s needed 33 to 38 s in the simulation for a download of 25 s. That was left.

## The log on a narrow link

Each entry after the close made every follower download the last bundle again, up to 256 ballots, and the tiles above it twice. A follower now remembers those tiles, and asks only for their new ends.

## Plaintexts

Plaintexts are mostly zero bytes, and every node waits for them at the very end. A piece whose first KiB is a quarter zeros is sent as Zstandard. The lists look random, and are left alone.

## Measurements

On one busy machine, one run each:

| case | took | its bytes need |
| --- | --- | --- |
| 60,000 ballots, mixer 4 under `narrow` at 2 Mbit/s, which took in 23.0 MiB | 108 s | 96 s |
| `export` of 38 MiB of chunks from a mirror at 3 Mbit/s that ignores ranges, killed after 40 s and run again | 114 s | about 105 s |

On ten virtual machines of 8 vCPUs, with 6 mixers, 3 replicas and a checker, on the near network. One run each, of the code at `64c84af`, and not in strict alternation:

| poll | close to verified | `5cb1a39` | ratio | peak MiB of memory: replica, mixer, checker | `5cb1a39` | peak MiB of disk: replica, mixer | `5cb1a39` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a million ballots of 10 elements | 41.6 s | 53.2 s | 0.78 | 1,171, 3,512, 944 | 1,155, 3,206, 1,033 | 3,225, 2,852 | 4,102, 3,338 |
| a million in 64 regions | 18.1 s | 22.0 s | 0.82 | 783, 1,756, 488 | 879, 1,677, 510 | 1,523, 1,127 | 1,905, 1,368 |
| 10,000 | 0.6 s | 1.1 s | | 226, 191, 49 | 226, 187, 47 | 14, 6 | 14, 7 |
| 100 | 1.0 s | 0.9 s | | 114, 56, 35 | 82, 55, 34 | 1, 0 | 1, 0 |
| 3 million, with mixer 4 under `narrow` at 100 Mbit/s | 69.5 s | not run | | 880, 2,619, 806 | | 2,695, 1,734 | |

The narrow mixer took in 722 MiB, which needs 60.6 s, and its attempt was on the log 0.1 s after its input. The wide ballots miss their aim of 0.70. Their lists had passed every mixer after 11 s, and the rest is proving, checking
and decrypting. A mixer's peak memory is 5 to 10% higher on the two large polls, probably from the columns that it holds for the hop.

On the same machines, with mixer 4's own link capped at 2 Mbit/s from the start of a poll of 40,000, the result came after 169 s. That mixer took in 34.9 MiB after the close, which needs 146 s. Most of it was the log, on which
it was 108 s behind, and it was not moved though the deadline was 100 s. Two things there are still poor. Reading a long log is not under the window, so other requests stood still for 15 s meanwhile. And its list took
19 s to reach the next mixer where the wire needs 10, and its completion 35 s to reach the log. I did not find out why.

A million ballots on ten such machines, at `969d705`, with a deadline of 30 s. One run each:

| case | close to verified | `5cb1a39` | what the timeline shows |
| --- | --- | --- | --- |
| mixer 4's own link at 100 Mbit/s and 20 ms | 29.5 s | 47.9 s | The ratio of 0.62 misses 0.55. It took in 240 MiB, which needs 20.1 s, so 1.47 misses 1.3 too. From its shares to the last slice took 4.4 s. |
| a second partner cheats | 17.4 s | 16.1 s | That is slower than before. The cheat was named at about 8 s, and three links were made again. |
| a first partner withholds for 45 s | 51.1 s | | It was moved at 34 s, and the others had finished by 40 s. |
| a second partner withholds for 45 s | 51.7 s | | The middle list was published at 20 s, and its own deadline began only then, so it was not moved before the fault ended. |

A second partner that withholds therefore holds the others up for one and a half deadlines.
