# The scenario `torn` misses its 40 s on two cores

**Who found it.** A model that ran the judge. The fifth release [misses that limit too](judging-the-first-fixes.md).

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

So the judge's device is less patient than a real one. For a while it kept a slow try going beside the next, but that made the checks easier to pass, and [was undone](judging-the-sixth-release.md#changes-to-the-judge).
A real member whose every request stays silent until the last call is [still refused](no-deadline-waits-for-all.md).
