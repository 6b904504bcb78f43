# A second restore kept a strayed code

**Found by.** A tester of the registrar's office, a model.

**How it showed.** After two restores with different lists, a correction to the right address replaced nothing, and the stranger voted. Release 5.0.0 did not have this.

**Cause.** The first restore saved the doubted address beside the backup, and the second took it for where the code had gone.

**Fix.** A doubt that was saved is carried over, with the details that it is about.

**Test.** `TestASecondRestoreRemembersWhereTheCodeWent`.
