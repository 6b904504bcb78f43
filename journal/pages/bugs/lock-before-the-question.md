# A phone locked before its member had said whose it was

**Found by** a tester of the pages, a model. A member opened their link, looked away for 10 s, and found the page locked.

**Cause.** A device counts as shared until the member answers.

**Fix.** The first screen does not lock if links opened it and it has no marks or reservation, since the history would show anyone the same. After typed codes it still locks, or the next person at a library could vote with them.

**Test.** "a first screen that links opened does not lock, and one after typed codes does", in `web/test/aftercast.test.ts`.
