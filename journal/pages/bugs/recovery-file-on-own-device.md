# Lost storage cost a vote that the fourth release would have kept

**Found by** a model that listed the known bugs. A browser that lost its storage between claim and cast left its member unable to vote.

**Cause.** Release 5 [stopped saving the recovery code as a file](../shared-or-own-device.md), since members took it for the receipt, and it stayed on shared computers.

**Fix.** The page saves it before the claim, but only on the member's own device. The file's name begins with "NOT A RECEIPT", in their language.

**Left.** On a shared device the member must still [note the code](../../voting/lost-secret.md). A browser may also ask before it saves a file, and the member may decline.

**Test.** "on a member's own device, storage that is lost after the claim costs no vote", in `web/test/aftercast.test.ts`.
