# The upgrade saved no earlier corrections

**Found by.** A tester of the registrar's office, a model.

**How it showed.** An address was corrected under 5.0.0. After the upgrade and a restore, the code went to the old one.

**Cause.** Corrections were saved only by commands that make one, or publish.

**Fix.** Any command saves them if the attached backup has slots and no corrections.

**Test.** `TestTheFirstCommandAfterAnUpgradeSavesTheCorrections`.
