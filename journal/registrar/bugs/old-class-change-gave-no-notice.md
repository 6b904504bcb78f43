# A change of class under 5.0.0 gave no notice

**Found by.** A tester of the registrar's office, a model.

**How it showed.** Release 5.0.0 changed a member's class, which cancelled their paper. After the upgrade, nothing told them.

**Cause.** The notice is recorded by the import, and the upgrade looked only at corrected addresses.

**Fix.** The upgrade owes a notice to each member who had a paper for an earlier slot.

**Test.** `TestTheUpgradeTellsAMemberWhoseSlotChanged`.
