# A custodian was told that unsealed ballots were sealed

**Who found it.** A tester of the clients' history, a model.

**How it showed.** A stand-in that began during a hold, and shuffled after it, failed with that message and did not decrypt.

**The cause.** It went by what the board had shown at its start.

**The fix.** After its shuffles it looks at the log again, and decrypts if the seal has gone.

**Test.** `TestAStandInDecryptsIfTheBallotsAreUnsealedWhileItRuns`, seen to fail without the fix.
