# A slow portal served nobody

**Found by** a tester of the connectors, a model. With 10 s for each token and 120 members a second, nobody who came after the first 20 s got a code.

**Cause.** The registrar worked through its queue in order, and so reached every member after their browser had given up.

**Fix.** A sign-in waits at most 2 s for its turn, and is otherwise told that the page is busy. The page hands over no sign-in whose browser has gone. The night watch hears of the crowd.

**Test.** `TestACrowdAtASlowPortalIsNotQueuedWithoutEnd`, which failed before.
