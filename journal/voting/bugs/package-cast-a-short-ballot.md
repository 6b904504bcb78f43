# Package `voter` cast a ballot that the count spoiled

**Who found it.** A tester of the clients, a model.

**How it showed.** Under `least_marks = 2`, a program cast one mark, and got a receipt and no error.

**The cause.** Only the page and the command looked for too few marks.

**The fix.** `Encrypt` and `EncryptFor` refuse them, by the withdrawals that the client has heard of.

**Test.** `TestTooFewMarksAreNotEncrypted`. It was seen to fail without the fix.
