# A line that returned let an outdated ballot through

**How it showed.** A tester of the clients dropped every packet of a member's line during the page's pause, reworded the motion, and brought the line back. Seven of 14 old ballots were saved with no word of the change, though every server was healthy.
The tester also had the page fetch a correction in the background, and then send the old ballot when its next question failed.

**The cause.** The [fix for a member who reaches few replicas](recalled-ballot.md) took an unanswered question about changes as leave to send. On a dead line each round was half question and half ballot, so the line was as likely to return for the ballot.
An unanswered question also ignored what the page already knew.

**The fix.** After an unanswered question the page asks the intake nodes for `/healthz`. Only once one has answered, which shows that the line works, does it ask the replicas again, and only that second silence lets the ballot go.
Every check also looks at the changes that the page already holds.

**What was weighed.** `hustings vote` never sends again unless a replica answers. That is simpler, but a member whose code is used, and who reaches only intake nodes, would lose their vote.

**Tests.** "a line that returns just as the page turns to the intake nodes…" and "a change that the page has already heard of…" in `web/test/recall.test.ts`. Both were seen to fail in all three engines.

**Cost.** A member who reaches only intake nodes waits up to 20 s more for each try. A line that works just long enough for `/healthz`, fails for the whole question and returns for the ballot can still let one through.

The longer wait could miss a short grace period, and [has been shortened](../../voting/bugs/retry-among-silent-replicas.md).
