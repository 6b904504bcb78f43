# Three browser tests could fail by chance

A review of the browser tests that were added for this release found these by reading. None is known to have failed a run by itself. Each was a fault of the test, and no assertion or limit changed.

| test | the race | how it was confirmed | what it now waits for |
| --- | --- | --- | --- |
| `frozen.test.ts`, "a secret that is evicted…" | The page shows the credential before it has made its storage afresh, and the test then closed the tab. | With 2 s added to the opening of the database, it failed in Firefox. It passes with that delay now. | the end of the write |
| `recall.test.ts`, "the second member in a tab…" | A page that locks goes back through its history. The test opened the next link meanwhile, and the page never saw its codes. | With the link opened straight after the tap, it failed in Chromium. | the end of that step back |
| `recall.test.ts`, "a change that the page has already heard of…" | A try asks the three intake nodes over 3 s, after one check. A change within those seconds let the old ballot through. | A log of the requests showed such a gap every 16 or 17 s in each engine. The failure itself was not forced. | the page's next question about changes, before any ballot may pass |

The third is the [known limit](../../pages/bugs/hidden-change.md) that a change does not stop a ballot on its way. Repeating the mended tests then showed [a fourth race](read-cut-off-by-clearing.md).

**Wrong guess.** Since `press` became strict, any control that moves with no guard fails a test. Reading each such press found none that can.

**A trap.** A test must not close a tab whose ballots hang at `web/test/line.ts`. In one experiment WebKit's next two windows then got no page from that host, probably because the parting requests held all its connections. No kept test does that.

**Cost.** None.

**One more, found later by reading.** "Back shows no page from before an action…" in `desk.test.ts` gave the page 1.5 s to load afresh, and then read it. It now waits for a page that has not been left before, and makes the same assertions. It fails if the desk's script is kept from running.
