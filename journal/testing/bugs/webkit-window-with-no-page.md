# A new WebKit window sometimes had no page, and failed a test

**How it showed.** A full run of CI on 702d791 failed in one browser test of 540. WebKit gave no answer to the first two scripts in a new window, for 90 s each, and the next test passed.
[A browser had been silent once before](two-browser-tests-that-failed-once.md), and the harness has since listed its processes in that case.

**Cause, in part.** The page's opener policy makes WebKit start a second process for it. The log showed that process's start, and the list lacked it. Every other process was idle, so no script of the page was running.
If that process is killed while it starts, the window stays silent in the same way, and the browser goes on. Why it ended in CI is not known, and the kernel's log showed no crash. 429 more windows all got their page.

**Fix.** The harness asks each new WebKit window one question before a test uses it. If no answer comes in 30 s, it prints the processes, and tries one more window. No step of a test is repeated, and a page that always hangs still fails.

**Test.** None is kept, since the kill must fall within about 100 ms. By hand, a kill at that moment left the old harness waiting, and the new one recovered in 5 of 5 tries.

**Cost.** One more script for each window. A page that hung WebKit in a rare load would now show only as a warning. If the process dies after the page has come, the test still fails.

## The change of process is gone

A later full run failed in the same way after a tab had left the page for a plain one, which also changes its process. Nothing can replace a window in the middle of a test.

A script that is under way in the old process at such a change is never answered. That was forced with a script that waits, and with the browser's processes paused at random it also came by itself, once in about 200 changes. The driver holds a script back only while it knows of a load, so no test can keep clear of that moment. With the opener policy switched off, the process stays, and the forced script gets the error that the page was unloaded, as in the other engines.

So WebKit now runs with that policy off. A loop of loads under the same pauses then ran 2.2 times as fast. No assertion changed, but only Chromium and Firefox now meet the policy.

| option | why not |
| --- | --- |
| Leave pages only by the driver's own commands. | Links and Back change the process too, and the first load had stalled under the driver's command. |
| Send a silent script again. | It may have run. In the one stall that came by itself, the next script was silent too. |

**Wrong guess.** Process numbers are used again within minutes on the test machine, so a test might have killed a stranger by an old number. Every test that sends a signal does so to a process that it knows to be there, or that it has not yet waited for.
