# The test of a read that the browser cuts off failed once in WebKit

**Found by** a full run of the tests. The page was well, and the test never saw it open its storage again.

**Likely cause.** The test put its watcher on the object `indexedDB`, and nothing else held that object once the first transaction had begun. WebKit may collect such an object, and make a new one without the watcher. In a trial, WebKit did lose a property of that object, and Chromium and Firefox kept it. The failure itself was not reproduced.

**Change.** The watcher is on the prototype. What the test demands is unchanged.
