# One repeated correction hid another

A tester of the registrar's fixes, a model, found this.

**How it showed.** An old copy lacked two corrections for one member. Once the email address was corrected again, `roll confirm` passed, and a code went to the wrong postal address.

**Cause.** Any correction since the restore excused the whole member.

**The fix.** It now excuses only the detail that it changed.

**Test.** `TestOneRepeatedCorrectionHidesNoOther`.
