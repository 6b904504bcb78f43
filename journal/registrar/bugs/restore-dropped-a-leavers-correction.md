# A restore dropped a leaver's correction

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A corrected member lapsed, the registrar was restored, and the member rejoined. Their code went to the old address.

**Cause.** A restore gave a leaver's slot only their id.

**Fix.** It gives it their saved details and corrections too.

**Test.** `TestARestoreKeepsALeaversCorrection`.
