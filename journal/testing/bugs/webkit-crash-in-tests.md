# WebKit crashed now and then in the browser tests

**How it showed.** During work on the page, one test failed with "invalid session id", as every later command to WebKit did. It did not come again in 57 visits.

**The cause.** The kernel's log had a segmentation fault of the thread `SkiaGPUWorker`, in Mesa's software driver. The page had no part in it.

**The fix.** The tests have WebKit paint on the processor. Its process then has no such thread. There is no test, since the crash cannot be had at will.
