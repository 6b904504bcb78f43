# An honest mixer on a link of 400 kbit/s is moved as silent

This is open. A tester of the count held one mixer to 400 kbit/s, with about 7,000 ballots and a deadline of 20 s. Its link was full throughout, and the others still moved it to the end. The result was right, and came later.
They saw no move in the first 44 s at 600 kbit/s, and none at 1 Mbit/s. The third release does the same: in one run of each, both moved it within 26 s of the start of the mix.

**Where the bytes go.** The kernel's counters for that mixer's sockets were read every 4 s, in one run.

| of the link's 50 kB/s | about |
| --- | --- |
| new bytes of its two inputs: 450 kB in the 21 s before they were whole | 21 kB/s |
| other answers to its own requests, such as feeds, the log, handshakes and pieces that came twice | 9 kB/s |
| other nodes' requests to it, with their handshakes | 5 kB/s |
| packet headers, repeated packets, and connections that ended between two readings | 15 kB/s |

It had 86 to 128 connections, and about five new ones a second. The link's queue dropped a quarter of the packets. The counters cannot split the second row further, so the guess that overdue pieces are fetched twice is neither shown nor ruled out.
Only the first row counts as progress, and it is under the floor of 32 kB/s.

**Why it was not fixed.** No single waste is large enough to close the gap. To count all bytes on the wire, or to lower the floor, would let [a cheat keep its turn](a-turn-kept-by-doing-nothing.md) more cheaply or for longer.
A real fix would have nodes share one connection and ask less of a peer that is slow, and there was no time to try that. The specification now says what link is needed.

No test in `make test` shows it, since it takes a real queue on a real link.
