# A change of class voided a paper in silence

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** The member got a new slot. Nothing said that their envelope no longer counted, and the desk forgot it. Readmission did the same.

**Cause.** Only corrections went with a member to a new slot.

**The fix.** A notice goes too, with the envelopes' numbers. It carries no version, which would have cancelled the new slot's paper.

**Test.** `TestAReadmittedMemberIsToldOfTheirPaper`.
