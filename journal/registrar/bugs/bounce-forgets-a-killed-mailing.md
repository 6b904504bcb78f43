# A bounce voided a code that a killed mailing had delivered

A tester of the registrar's fixes, a model, found this.

**How it showed.** A mailing was killed once the mail server had a mail. The repeat bounced, and `roll bounces` replaced the code that the member held.

**Cause.** Only mails and files with a recorded outcome were counted.

**The fix.** One that was only begun counts too.

**Test.** `TestABounceSparesTheCodeOfAKilledMailing`.
