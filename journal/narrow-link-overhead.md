# An honest mixer on a link of 400 kbit/s was moved as silent

This is fixed at 400 kbit/s, and open at 256. A tester of the count held one mixer to 400 kbit/s, with about 7,000 ballots and a deadline of 20 s. Its link was full throughout, and the others still moved it to the end. The result was right, and came later.
They saw no move in the first 44 s at 600 kbit/s, and none at 1 Mbit/s. The third release does the same: in one run of each, both moved it within 26 s of the start of the mix.

**Where the bytes go.** The kernel's counters for that mixer's sockets were read every 4 s, in one run.

| of the link's 50 kB/s | about |
| --- | --- |
| new bytes of its two inputs: 450 kB in the 21 s before they were whole | 21 kB/s |
| other answers to its own requests, such as feeds, the log, handshakes and pieces that came twice | 9 kB/s |
| other nodes' requests to it, with their handshakes | 5 kB/s |
| packet headers, repeated packets, and connections that ended between two readings | 15 kB/s |

It had 86 to 128 connections, and about five new ones a second. The link's queue dropped a quarter of the packets. The counters cannot split the second row further, so the guess that overdue pieces are fetched twice is neither shown nor ruled out.
Only the first row counts as progress, and it was under the floor of 32 kB/s.

**Fix.** The floor is now 4 kB/s of new data, and the log's bytes count as they come, not a bundle at a time. The longest that the clock can stand is still worked out at 32 kB/s.
So [a cheat](a-turn-kept-by-doing-nothing.md) can keep its turn with less traffic, and for no longer than before. At 400 kbit/s, in one run, the mixer made both its shuffles and nobody voted to move it.

**Tests.** `TestAMixerIsSilentOnlyWhileItMovesLessThanTheFloor` has a new case, and `TestATileIsCountedBeforeItIsWhole` is new.

**What is left.** We held the mixer to 256 kbit/s while voting was still going on. It kept its turn for four minutes, which is twelve deadlines, and was then moved. Its link had carried 7 MB, and it had still not read the log as far as the close.
A reader asks another replica for any bundle that takes over 3 s, and lets the losers run on. So on such a link it can fetch a bundle from all five, and it opened six connections a second. The mixer is moved and the result comes later, but it is right.
`TestAReaderOnANarrowLinkFetchesABundleOnce` shows the repeats, and is expected to fail.

The next fix to try is a delay that follows the reader's own link, as the relay's does. Simply waiting while bytes come, or raising the 3 s, would let one replica that drips slow down every reader. There was no time to try it.
