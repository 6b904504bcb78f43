# The test of an evicted secret failed in CI, and its message was lost

**How it showed.** "a secret that is evicted while its claim is on the way…" in `web/test/frozen.test.ts` failed once in CI. Only the end of the output was kept, and the stack of an expected failure filled most of that. What was left showed a wait that had run out, and not which wait, or in which engine.

**The failure itself did not come again.** The unchanged test passed 80 times in all three engines, with four copies on six cores. So the cause below is likely, and not proved.

**Likely cause.** Chromium answers a request with `Clear-Site-Data` before the page's storage is fit for use again. The test then asked `indexedDB.databases()` whether the clearing was over, and Chromium may never answer that question. The test's wait would swallow the driver's timeout, and fail as a wait that ran out. That fits [the earlier failures](read-cut-off-by-clearing.md) too, which were all in Chromium.

| trial, on busy cores | Chromium | Firefox | WebKit |
| --- | --- | --- | --- |
| Ask for the databases straight after the clearing. | 11 of 1,041 never answered | 0 of 517 | 0 of 1,025 |
| Open a database straight after it. | 7 of 659 aborted | | |
| Ask 10 ms later. | 0 of 658 | | |
| Ask in a script of its own, as the test did, on a bare page. | 0 of 18,471 | | |
| Delete the database by script, and open it again. | 0 of 9,882 | | |

The fourth row speaks against this cause: the driver's round trip nearly always outlasts the bad moment, also with some of the browser's threads starved.

**A second race, found by reading.** The test took a note in local storage for the sign that the credential was stored. Any write leaves that note, and the browser clears local storage apart from the database. So an old note could pass for the new one, or a late clearing could take the new one away. Neither was seen in the trials.

**The changes.**

- In Chromium a script now deletes the database and clears both storages. The standard puts that deletion in order with every other request, so no moment is bad. Firefox and WebKit still do their own clearing. Three tests use it, and none has lost an assertion, but no test now has Chromium itself clear the storage.
- The test waits for the end of the transaction that stores the credential.
- A wait that runs out names the last error that it met.
- The runner gives an expected failure one line, and ends with each real failure and its messages.

| option | why not |
| --- | --- |
| Pause after the clearing. | No pause is long enough on every machine. |
| Ask again if no answer comes. | A second question was answered in all six trials, but the page's own requests would still meet the bad moment. |

**The page is unchanged.** It already gives up a request that the browser has lost, and makes a read or the credential's write once more.
