# An issuer with a damaged pin never started again

**Found by** a tester of the core, a model, who emptied `ID.confirmed`. The issuer said that the board may have shown it two logs.

**Cause.** That of [the mixer's pin](../../mix/bugs/damaged-pin-of-a-mixer.md).

**Fix.** The issuer writes the pin again if the log holds its own signed confirmation for every class. It signed those only after pinning, and each agrees with the log's deals, so they show what the pin held. Otherwise it stops, and says that the file is damaged.

**Test.** `TestAnIssuerMendsADamagedPinOnlyFromItsOwnConfirmation`, which failed before.
