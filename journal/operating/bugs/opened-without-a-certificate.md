# `officer open` approved although a node had no certificate

**Found by** a reader of the code, a model.

**Cause.** It looked at the nodes only after the approval, which cannot be taken back.

**Fix.** It looks first too, and asks. It does not refuse, since one group could then keep the poll shut.

**Test.** `TestTheOfficerIsAskedBeforeOpeningAPollWithABadCertificate`.
