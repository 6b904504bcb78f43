# A restore overlooked a near address

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A restore took `sam_ames@` for `sam.ames@`, and mailed a live code there.

**Cause.** The marks in the backup ignore punctuation and the order of words, since registrars compare them.

**Fix.** The backup also has exact hashes of the name and both addresses, which adds 27 bytes a member.

**Test.** `TestARebuiltBookDoubtsANearAddress`.

**A limit.** A backup from 5.0.0 lacks them until the next `join` or `roll publish`.
