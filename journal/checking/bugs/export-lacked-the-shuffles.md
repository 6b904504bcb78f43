# An export from a data folder lacked the shuffles

**Who found it.** A tester of the clients, a model.

**How it showed.** Just after the result, the export succeeded, and its check blamed a mixer.

**The cause.** A replica saves its checkpoint once a second, and a small mix takes less. The export stopped at that checkpoint.

**The fix.** If the log has the result and the checkpoint does not, the export waits up to five seconds. It then fails, and says to start the replica.

**Test.** `TestAnExportWaitsForTheCheckpointOfTheResult`, seen to fail without the fix.
