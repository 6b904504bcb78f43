# A restored officer could not see that an invitation was stolen

**Found by** a tester of the operator's tools, a model. The true party was told that its invitation was never made, and `officer open` approved an election with the thief's key.

**Cause.** The invitations' secrets were random, and were lost with the officer's machine.

**Fix.** Half of a secret is now a tag under the officer's key. A restored server knows a true invitation by it, and notes the second key again.

**What is left.** A second use that only the lost machine saw is still forgotten, until that party tries again. `restore` says so, and asks for the fingerprint to be confirmed by phone. Refusing every opening after a restore until each party was settled was considered. It would break the runbook's steps for a case that the phone call already covers.

**Test.** `TestARestoredOfficerStillSeesASecondKey`, which failed before.
