# A mixer with a damaged pin blamed the board

**Found by** a tester of the proofs, a model, who zeroed the pin of the list that a mixer had decrypted.

**Cause.** `partykey.Pin` took any other bytes for another hash.

**Fix.** A pin that is not well formed is called damaged, and the runbook says what to compare before deleting it. The mixer still stops: taking the pin for a missing one could let it decrypt a second list. A damaged pin of a proof makes it give that shuffle up, as before. A flipped digit still reads as another hash, since the file has no checksum.

**Test.** `TestADamagedPinIsRefusedAndNotCalledAFork`, which failed before.
