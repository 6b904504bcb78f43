# A registrar's command failed while the replicas had yet to join

**How it showed.** A tester of the operator's tools saw `join` and `roll send` exit with an error just after the replicas had started.

**Cause.** A replica that has not joined the others answers `busy`, which asks the client to try again. A registrar read the checkpoint only once.

**Fix.** Every reading of the board by a registrar now tries again for a minute while the answer is `busy`.

**Test.** `TestARegistrarWaitsForReplicasThatHaveYetToJoin`, on a mock replica.

**Cost.** A command takes a minute longer to fail if the replicas never join. It does not wait for ever, so that a script ends. It can then be given again.
