# A held result published papers that had been corrected

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** Every signer gave the corrected file while their first command still waited. At the meeting the six commands raced.

**Cause.** What a signer meant to sign lived only in each process.

**Fix.** The key folder holds the hash of the papers that its owner last agreed to. A waiting command ends when that changes, also in the middle of a try, and `Book.Attest` checks it under its lock.

**Test.** `TestAVigilEndsWhenItsPapersAreReplaced` and `TestAnAttestationIsPostedWhateverReplicasShow`.
