# A registrar's uploads had no bound before the approval

**Who found it.** A model that compared the documents with the promises, by reading.

**How it showed.** Until the officer approved the roll, any offline party could fill a replica's disk with chunks that no entry names.

**Cause.** The allowance goes by the size of the approved roll, so none applied before.

**Fix.** Until then it goes by the most slots that the manifest allows. It begins afresh at the approval.

**Test.** `TestARegistrarCannotFillAReplicasDisk/in_the_set-up`.
