# An envelope that came after the marks was dropped

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** The desk said "Recorded" after `paper mark` had run. The same registrar attested with no warning, and the wrong candidate won.

**Cause.** `paper attest` compared the papers only with the log. It never opened the registrar's book.

**Fix.** `Book.Reconcile` compares the book's envelopes, the log, the desk's keyed papers and the files, and `Book.Attest` repeats that under a lock which the desk shares. An envelope that comes later withdraws the attestation, with one of the zero hash, before it is stored. A kill between the two leaves a withdrawn attestation and no envelope, which is safe. The key folder counts the attestations that were signed, so a withdrawal also defeats one that is still on its way.

**Test.** `TestALateEnvelopeStopsTheSigners` and the seeded `TestEveryPaperIsCountedOnce`. Each fails without the check, and without the withdrawal.

**Cost.** `paper attest` needs `roll/`. Clerks' envelopes and readings take turns at one lock. Once a registrar has attested, its desk needs the board for any change.

**Not chosen.** To refuse envelopes while an attestation stands would lose votes that came in time.
