# The scenario `torn` misses its 40 s on two cores

**Who found it.** A model that ran the judge. The fifth release [misses that limit too](../../testing/trials/judging-the-first-fixes.md).

**How it shows.** After a power cut, the twenty nodes do not all answer `/healthz` in one round within 40 s. Of two more runs, the first held, with recoveries of 7 to 25 s. The second missed the limit twice.

**Cause.** The nodes recover in time, and are then short of processor time. In the second run, every replica had joined 6 s after its start, and every replica, issuer and intake node had served a client within 11 s of the last start.
In the second half of each wait, no node said that it was unhealthy. Each failure was an answer that took longer than the judge's 1 s.
Both cores stayed full for 100 s, at mostly 40 to 65 voters a second, while 40 a second came and most came back a second time. Of 200%, the replicas took about 80, the issuers 40, the judge itself 35, the mixers 30 and the intake nodes 12. The machine's load was over 140.

**Fix.** None. No recovery was found to be slow, and the scenario is unchanged.

That run also broke D10: 26 devices that began before the officer's stop were refused, and ten of those had waited for over 100 s. I guessed that the waiting room starved them, which was wrong. The judge's devices begin again whenever the manifest and keys take over 5 s, and these sent their first claim only after the last call.

## Real devices do not begin again

The page gives a request up only after 12 s in which nothing comes, and the Go client after 15 or 30 s. Both ask other nodes meanwhile, and neither limits the loading as a whole.

A throwaway scenario tried all three side by side. It killed every node for 30 s, put the members a round trip of 1.4 s away so that loading took over 5 s, and had the officer stop the poll 5 s after the restart.
All eight runs of `hustings vote` and all three members in Chromium got their receipts, the last of them 27 s before the last call. Thirty of the judge's own voters were refused, which is as many devices as it has at once.
That run also reported D9, since the judge's readers could not read the last call over those links.

So the judge's device is less patient than a real one. For a while it kept a slow try going beside the next, but that made the checks easier to pass, and [was undone](../../testing/trials/judging-the-sixth-release.md#changes-to-the-judge).
A real member whose every request stays silent until the last call is [still refused](../no-deadline-waits-for-all.md).

## The seventh release

`torn` was started six times on two cores, with its scenario unchanged. Five runs missed the 40 s at their first recovery. Each was stopped within about 100 s, so none has a verdict on the other promises. A profiler ran beside three of them.

| build | runs | first wait for health |
| --- | --- | --- |
| as it stood | 3 | given up after 47.8, 41.2 and 42.9 s |
| a device that waits for a stamp asks for no replica's word | 1 | given up after 40.4 s |
| every node has spare threads for the network, as mixers do | 2 | given up after 40.5 s in one. The other was healthy after 26.6 s, and was stopped in its second recovery. |

**The nodes are working off a backlog.** Each of the five had two or three cuts in a row, which kept voters out for 15 to 30 s. Meanwhile 40 voters a second came, with 8 racers and 30 who came back.
Service resumed 5 to 10 s after the last start, and took some 15 s more to reach its best of 100 to 130 voters a second. The backlog thus stood for 40 s or more.
In that time the first issuer, which most of the judge's voters prefer, rightly says that it is overloaded. Any node can also miss the judge's 1 s, and one miss among twenty nodes spoils the round.

**No one piece of work stands out.** In one profile of 30 s, the replicas took 37% of the cores, the judge itself 21%, the issuers 19%, the mixers 14% and the intake nodes 5%. So a replica had about a seventh of a core.
Over two longer profiles, TLS handshakes took 11% and 14%. By our reading, `/healthz` waits for no disk and no other node.

**Two guesses that did not help.** After each round without a stamp, a device asks for the replicas' words, and that question fans out to every front and replica. It took only 1 to 2% of the cores.
Spare threads should let the kernel run a new request at once, but answers were still late with them. They would also change what the gate counts as a queue. Neither change was kept.

**Fix.** Still none. It needs a voter to cost less in small batches, or a quicker climb to the best rate. An answer of `ok` from a node that turns members away would be no fix.
Stamps add a request for each voter, and the sixth release held in two runs of three. The two releases were not run side by side, so we do not know how much worse this one is.

## The slow answers were the judge's own

The sections above are wrong to blame the nodes for the late answers. Nobody had asked them from outside the judge, whose one process also runs thousands of voters on the same two cores.

Two runs each had a small separate program beside them, on their two cores, which asked the twenty nodes in turn every 2 s. Both runs missed the 40 s, and were not healthy for about 90 s by the judge's account. Every failure was its own timeout of 1 s.
In the same time, from some seconds after the last start, the separate program got `ok` from all twenty in every round, and a whole round took 0.1 to 0.7 s. So the answers lay unread, behind the judge's own goroutines.

**Fix.** The judge asks for health from a child process, on the same cores. The rounds, the 1 s and the 40 s are unchanged. It is a little stricter, since each wait begins with new connections, and the next cut comes sooner.
In three runs of three `torn` then held, with 26 waits of 1 to 12.4 s. Those runs also had [a fix to the gate](../../voting/the-sag-under-a-crowd.md#a-proxys-connection-stayed-crowded-ours), as had the two that failed.
