# Sign-in locked the receipt away after the result

**Found by** a tester of the clients, a model. A member who had signed in closed the page before the receipt came. After the result, the sign-in page said that voting had closed, so they never learnt that their ballot was saved.

**Cause.** The browser's wallet opens only to all of the member's codes, and they never keep the one from sign-in. `roll serve` ended at the result.

**Fix.** With a portal, it goes on until it is stopped. Ending it at `roll erase` failed, since that rightly refuses a folder that is in use. Keeping the receipt under each single code would have let the holder of one letter tie the member to their encrypted ballot.

**Test.** The test of the result in `web/test/codepages.test.ts`.
