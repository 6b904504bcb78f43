# A second run of the command made the first say that another secret had used the code

**How it showed.** One run of `hustings vote` waited through an outage, and a second in the same folder finished the vote. The first then told the member that their code "was already used with another secret",
and to tell the officer. It also left a secret in the folder. A tester of the clients found it by reading.

**The cause.** The wallet read its secret again just before the claim. The second run had erased it, so the first drew a new one. [The wait before the claim](../../pages/bugs/spent-slot.md) had stretched that window to the length of an outage.

**The fix.** A vote keeps to the secret with which it began, so it finds the saved ballot. A wallet that is opened with a receipt and no secret erases any marks and signature that a second run left.

A tester of the close then met the same message in 4 of 240 runs that began within 50 ms of one another, so a vote that fails now also looks for a receipt again. That narrower race has no test.

**Test.** `TestARunThatWaitedWhileAnotherVotedLeavesOnlyTheReceipt`. It cost nothing.
