# A used code led to no check

**Found by** a tester of the pages, a model. A club's member opened their link on a second device to check their vote. The page said that the code was used, and offered no check.

**Cause.** Only the screen that asks for codes had "Check your vote", and a link skips it.

**Fix.** The screen for a used code has it too, and takes the member from their codes.

**Test.** "a used code leads to the check", in `web/test/aftercast.test.ts`.
