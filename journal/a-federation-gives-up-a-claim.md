# A federation that gives up a claim is void

Suspected by a tester of the operator's tools, a model, and then shown on the real programs. It is still open.

**How it shows.** Every replica and mixer goes back to a copy, and the replicas start with `--accept-risk`. A member whose claim was lost casts their ballot, and the election can have no result.

**Cause.** It is that of [a club](credential-outlives-its-claim.md): the credential outlives its claim. By the code, `--new-epoch` cannot cause it, since it gives up only entries under no checkpoint, and an issuer signs only under one. That was not run.

**Why neither of the club's fixes will do.** A second credential key lets a forked board give one voter a key of their own, and so recognise their ballot. Declining excess ballots hides the evidence of forged credentials, leaves the double vote, and fails when two replicas each admit one.

**What changed.** The runbook told the issuers to forget their checkpoints and go on. It now says to hold the election again.

**Test.** `TestAFederationThatGivesUpAClaimStaysValid`, which is expected to fail.
