# Two thirds was shown as 66.66%

**Who found it.** A model that used the pages as an officer would, and a tester of the counting rules, also a model.

**How it showed.** A motion that was carried by exactly 2/3 seemed to fall short.

**The cause.** Every share was rounded down.

**The fix.** A share is never shown below a majority that it met. A first try rounded up every carried motion's share, which made 7 of 12 into 58.34%.

**Test.** "a share that meets its majority is not shown below it" in `web/board/signed.test.ts`. It was seen to fail without the fix.
