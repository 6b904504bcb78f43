# An old bounce voided a letter

**Found by.** A tester of the registrar's office, a model.

**How it showed.** After a restore, `roll bounces` read the same mailbox again, and replaced a code that the member had since had by post.

**Cause.** The restored history showed one mail, which was taken for the only sending.

**Fix.** A code from before a restore may have gone out in any way. It is replaced only if the report shows it.

**Test.** `TestAnOldBounceVoidsNoLetterAfterARestore`.
