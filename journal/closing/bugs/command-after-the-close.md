# After the close, the command could not say what became of a ballot

**How it showed.** Once the intake nodes were shut down, a member whose run had been interrupted was told "your ballot may already be saved: run the same command again", every time. That held whether the ballot had arrived or not.
Once the issuers were shut down, so was a member who had never voted.

**Who found it.** The review of the third release found it in the page. Its two forms in the command were found by reading, in the search for the page's faults in the Go client.

**The cause.** Only an issuer or an intake node was ever asked.

**The fix.** A wallet that sees the receipt for the close asks the replicas. With a credential it asks for its ballot, and keeps the receipt, or on a majority's word says that the ballot came too late.
Without one it asks for its slot's claim, and says that the codes were used with another secret, or that the poll closed with the codes unused.

**Tests.** `TestAVoteThatGoesOnAfterTheCloseLearnsItsFateWithoutIntakeNodes` and `TestAMemberWhoComesAfterTheCloseIsToldSoWithoutIssuers`.

**The cost.** A replica sees that credential or that slot come from the member's address, as an intake node or an issuer would have. No run names both to the replicas, so a device that has the secret but
not the signature still needs the issuers.

A tester of the clients later met that device. It was told only to run the command again, and its hint now also names `hustings receipt --recovery-code`, which needs no issuer.
The hint after a refusal as too late no longer suggests that a poll which has closed may be extended. Only those words changed, and no test reads them.
