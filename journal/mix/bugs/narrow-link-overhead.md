# An honest mixer on a narrow link was moved as silent

A tester of the count held one mixer to 400 kbit/s, with about 7,000 ballots and a deadline of 20 s. Its link was full throughout, and the others still moved it to the end. The result was right, and came later.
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

**Fix.** The floor is now 4 kB/s of new data, and the log's bytes count as they come, not a bundle at a time.
So [a cheat](a-turn-kept-by-doing-nothing.md) can keep its turn with less traffic. At 400 kbit/s, in one run, the mixer made both its shuffles and nobody voted to move it.

**Tests.** `TestAMixerIsSilentOnlyWhileItMovesLessThanTheFloor` has a new case, and `TestATileIsCountedBeforeItIsWhole` is new. Each fails when its part of the fix is taken out.

## At 256 kbit/s

We then held the mixer to 256 kbit/s while voting was still going on. It was moved after four minutes, when its link had carried 7 MB and it had still not read the log as far as the close. There were four causes.

| cause | fix | test, which failed without it |
| --- | --- | --- |
| A reader asked every replica for each bundle that was slow, and let the losers run on. On a simulated link it fetched the log 4.9 times. | It asks a second time only a server that is sending it nothing else, and ends the losers. It now fetches the log 1.01 times. Servers that drip hold it no longer than before. | `TestAReaderOnANarrowLinkFetchesABundleOnce` |
| A second replica sent the whole last bundle, where the first sent only the new entries. | Every replica is asked only for what follows the bytes that have been checked. | `TestASecondServerSendsOnlyTheEntriesThatTheFirstHasNot` |
| The link's queue made every piece of a list late, so the relay asked a second peer, which made the queue longer. | While its own link is full, a node adds three times the pieces' usual lateness to its wait, and at most 6 s. | `TestALinkOf256KbitThatOthersShareCarriesEachPieceOnce` |
| The longest stand of the clock was worked out as if the whole link carried new data. At best about 60% of it did. | It is worked out for half of the link. With a long deadline, the other mixers also ask up to 15 times less often. | none but the runs below |

Each of these runs had the judge's cluster, 3,100 to 3,750 ballots in two boxes and a deadline of 20 s. The third mixer's link was held to 256 kbit/s each way, from about the thousandth ballot on. The scenario was a temporary one, and each row is one run.

| fixes | outcome |
| --- | --- |
| the first | It read the log in 93 s after the close, and was moved after 126 s. |
| the first and third | It was moved after about 90 s, which is when the longest stand of the clock ran out. |
| all | It made both shuffles in its place, and the result came 233 s after the close with 14 of 14 links. One of the six other mixers voted to move it, which is too few. |

That one vote came while the link dropped a quarter of its packets. We guess that this mixer's questions went unanswered for the 20 s. The default deadline is 15 minutes.

The first test used to be expected to fail, and had one server that dripped beside one that was quick. No reader can tell that from a liar, so it was replaced by five servers behind one simulated link. `TestServersThatDripHoldUpAReaderOnlyForSeconds` guards the other side.

**A fault of the first fix.** A tester of the count found that `verify` hung if one download dripped at each of its mirrors, since neither was ever idle. A reader that gets under 4 kB/s in all for 10 s now asks again anyway.
`TestOneDownloadThatDripsAtEachServerHangsNoReader` failed without that. Such servers hold a reader for up to about 20 s at a time, where it was 3 s, and for longer if they drip just above that rate.

**Cost.** A mixer that only downloads can keep its turn for 84 hours at 6 million ballots, where it was 42. A node whose link is full waits up to 6 s longer before it turns from a silent peer.

**A wrong guess.** We took the repeated bundles for the whole cause. The first run showed that they were not.
