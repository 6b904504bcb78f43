# `paper attest` believed one lagging replica

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** A registrar attested A, then B, and then A while it reached only a replica that lacked B. It read "Attested", and B was published.

**Cause.** The command took one replica's list, and posted nothing if its attestation seemed to stand.

**Fix.** It reads a majority, and always posts, until its entry has a number that is at least the highest that it has ever signed. It then reads the log again, and checks that the attestation stands.

**Test.** `TestAnAttestationIsPostedWhateverReplicasShow` fails without the stored number.

**What was not enough.** To post every time. An entry that equals an old one only gets that one's receipt.
