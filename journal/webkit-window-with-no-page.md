# A new WebKit window sometimes had no page, and failed a test

**How it showed.** A full run of CI on 702d791 failed in one browser test of 540. WebKit gave no answer to the first two scripts in a new window, for 90 s each, and the next test passed.
[A browser had been silent once before](two-browser-tests-that-failed-once.md), and the harness has since listed its processes in that case.

**Cause, in part.** The page's opener policy makes WebKit start a second process for it. The log showed that process's start, and the list lacked it. Every other process was idle, so no script of the page was running.
If that process is killed while it starts, the window stays silent in the same way, and the browser goes on. Why it ended in CI is not known, and the kernel's log showed no crash. 429 more windows all got their page.

**Fix.** The harness asks each new WebKit window one question before a test uses it. If no answer comes in 30 s, it prints the processes, and tries one more window. No step of a test is repeated, and a page that always hangs still fails.

**Test.** None is kept, since the kill must fall within about 100 ms. By hand, a kill at that moment left the old harness waiting, and the new one recovered in 5 of 5 tries.

**Cost.** One more script for each window. A page that hung WebKit in a rare load would now show only as a warning. If the process dies after the page has come, the test still fails.
