# Two browser tests each failed once

A full run of the checks on a busy machine showed both. They had passed in the runs before it.

## An item beside the receipt

**How it showed.** The test of a shared computer found one stored item too many after the receipt.

**The cause.** The wallet drops its items from memory at once, and then waits for the disk. If the casting screen was drawn meanwhile, it saw no credential and asked for the recovery code afresh, which stored the secret again.
The secret then stayed beside the receipt until the next load.

**The fix.** The wallet writes nothing else once it holds a receipt. It costs nothing.

**Test.** "a receipt that is slow to reach the disk leaves no secret beside it" in `web/test/accidents.test.ts` holds that write open, and fails without the fix.

## A browser that did not answer (cause not proved)

**How it showed.** In the test of the logo, Firefox or WebKit gave no answer to one script in 90 s. It did not come again in 196 visits, nor in some 250 more, with the cores overloaded five times, with the browsers' processes
paused at random, or with 250 ms added to each wait for the disk. Scripts that raced a change of the page's process were all answered too.

**What was removed.** Reading the harness and tracing its programs showed these hazards. None is known to have caused that failure.

- WebKit's driver chose a port among those that the system hands out, and the browser bound it over a second later. The harness now starts the browser itself, on a port of its own.
- Two test files could choose the same port before either used it. A choice is now held until its process ends.
- A new Firefox waited for the disk some 700 times, and the other tests' nodes keep that disk busy. Profiles are now in `/dev/shm` if it has 4 GB free.
- Xvfb reset itself whenever its last client left, and WebKit tried to launch a desktop's message bus.
- Quitting waited for the browser without a limit. Its processes are now killed.
- The test of a double tap had 2 s in which to pause the page's clock.

A browser that is silent now fails the test with its name, the state of each of its processes and the end of its log. No limit changed, and nothing is tried again.
