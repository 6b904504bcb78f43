# A change to any field confirmed a doubted member

**Found by.** A tester of the registrar's fixes, a model, from reading.

**How it showed.** A rebuilt book doubted an email address. A correction of the postal address ended the doubt, and the new code went to the doubted mailbox.

**Cause.** The doubt did not say which detail it was about.

**Fix.** The doubt ends only when an edit gives every detail whose mark differs from the lost one. What the book knows to have strayed is replaced either way.

**Test.** `TestOnlyTheDetailInDoubtConfirmsAMember`.
