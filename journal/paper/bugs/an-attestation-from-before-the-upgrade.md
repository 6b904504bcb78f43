# An attestation from before the upgrade outlived new keying

**Found by.** A tester of the paper fixes, a model.

**How it showed.** Under 5.0.0 the registrars attested with two papers missing. Those were found and keyed after the upgrade, and the officer could still publish without them.

**Cause.** To spare the board, a new reading withdrew only an attestation that the key folder had counted.

**Fix.** A desk's first reading since its start always asks the board.

**Test.** `TestKeyingWithdrawsAnAttestationThatWasNeverCounted`.
