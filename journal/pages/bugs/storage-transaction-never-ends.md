# A storage transaction that never ended hung the page after the claim

**How it showed.** A tester of the clients cleared the site's data within 300 ms of Cast. The page stayed at "Casting your ballot…" for good, with the code used and no ballot sent, in 8 of 25 tries with Chromium's own clearing and in 3 of 25 in Firefox. Only the recovery code on that screen could still save the vote.

**The cause.** A transaction that begins while the database is being deleted may get neither `complete` nor `abort`, and its connection may get no `close`. The wallet waited for those events without end.

**The fix.** When a transaction or the opening of the database has had no answer for 1.5 s, the wallet sends a probe: a transaction on a new connection that may write, and writes nothing. The browser takes such work in order, so the probe ends only after everything before it.
Work that is still unanswered a second after the probe has ended is lost, and fails as storage does. A member who has the credential then goes on from memory, and one who has not claimed is told that the browser cannot keep their progress. A probe that fails or is lost proves nothing, and more follow at doubling intervals.

**Tests.** Both are in `web/test/frozen.test.ts`, and run in three engines. "transactions that the browser loses once the claim is made do not hold up the ballot" silences the page's connection when an issuer answers. Without the fix it hung at "Casting your ballot…".
"a Cast that waits long behind another transaction is not given up" guards against a plain time limit, so it does not depend on the fix.

**Wrong guesses.** The earlier fix, in `read-cut-off-by-clearing.md`, assumed that a transaction which is cut off is always aborted. A plain time limit was the first idea for this one, and was not tried: on a slow phone or behind another tab it would call a press of Cast failed, and the write could still land and be cast later.

**Cost.** A lost transaction delays the vote by about 2.5 s. Storage that is only slow gets a few more empty transactions. If the browser never again ends any transaction, even on a new connection, the page still waits.

**The tester's case again.** Chromium hung in 0 of 25 tries. Firefox had no answer after 10 s in 1 of 25 on a badly overloaded machine, and that page was not held, so it is not known whether it was slow or hung. With a wait of 25 s, it hung in 0 of 25.

**Leads that were only read.** No tester has run this fix, but one read it. Work that is given up is not aborted, so if it was not really lost it could still land, as might happen if the tab is frozen just after a probe ends. And a probe that waits behind a frozen tab's reading could hold up other readings. Neither has been shown.
