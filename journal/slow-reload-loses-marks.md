# A slow reload on a shared device loses the marks, with no notice

**Open.** Found by a tester of the fixes to the voting page, a model. The fix for a shared browser's history caused it. The member comes back in the middle of the ballot, and the earlier parts are blank. The review says so, and asks for a tick.

**Cause.** The link's codes are read from their note as the page starts. The key of the marks is read only once the election has loaded, when its 10 s may have passed.

**Why it is not fixed yet.** It was found too late. Both notes should be read at the start, and marks that cannot be opened should lead to the first screen. It has no test yet.
