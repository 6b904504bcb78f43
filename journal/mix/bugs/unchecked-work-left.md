# Shares and proofs left before their maker had checked them

**Who found it.** Two reviewers of the cryptography, both models, by reading. It was then left as it was, for speed. Nobody has seen it on real hardware.

**How it could show.** A share that is made with one wrong bit of the key shows that bit. A decryption's nonce is derived, so a proof with a spoiled commitment and the right one after it give two challenges for one nonce, and so the whole key. The reviews had missed that case.
[A spoiled proof of a shuffle](../proof-masks.md) shows where a few rows went.

**Cause.** A mixer released each of these at once, and left the checking to the others.

**Fix.** Each chunk of shares is decoded again, and compared with its ciphertexts under random weights, before it is stored or leaves. The same check compares the secrets in memory with the public keys in the log.
A decryption's proof is checked with challenges that are derived afresh. A shuffle's proof gets every check of the specification before it is pinned. Custodians use the same code.
After a wrong shuffle, a mixer abandons the attempt and draws a new seed. After a wrong decryption it stops, and says that its hardware may be faulty. Stored shares of earlier releases were never checked, so they are made again.

**What still leaves unchecked.** A shuffle's output goes to the next mixer before its proof exists. A wrong output now gets no proof, so it is never decrypted. The check of a decryption's proof takes the prover's own weighted sum of the bases, since the key times a wrong sum tells nothing.
A fault that leaves the work valid passes any check. So does a wrong generator that the prover and its check both read, which is why the pin stays.

**Tests.** `TestNoShareOrProofLeavesThatAFaultHasSpoiled` spoils each multiplication by a secret in turn. The others are `TestNoShareLeavesUnderAKeyThatChangedInMemory`, `TestAProofThatAFaultHasSpoiledIsNotReturned`
and `TestAMixerThatMiscalculatesShufflesAgainAndReleasesNoWrongProof`.

**Cost.** Each mixer weighs two more lists before its proof leaves, and its shares and their bases once.
