# A slot was spent when no ballot could follow

**How it showed.** With every intake node down, both clients still claimed. The command also claimed before the opening, and showed no recovery code. A member who lost that device in the hours until service returned could never vote.

**The cause.** The claim needs only the issuers, and nothing looked further.

**The fix.** Before a claim that a cast is to follow, a device waits until some replica answers `ok` at `/can-cast`. While none does they hold the poll open, so the wait costs no vote. The wallet refuses before the opening, and claims nothing.
The command shows the recovery code after the review. A lying replica can say `ok` in an outage, which leaves that member where all were before. It cannot hold anyone up, since one `ok` is enough.

**A wrong guess.** `/can-vote` seemed to be the question already. It also says no while the issuers are only overloaded, so a backlog would have been served in bursts.

**Tests.** `TestAVoteSpendsNoSlotWhileNoBallotCanBeSaved`, and "a claim waits while no replica says…" in `web/client/liars.test.ts`.

**The cost.** One more round trip to a replica at Cast.
