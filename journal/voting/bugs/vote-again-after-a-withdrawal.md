# A stopped `hustings vote` could not be repeated after a withdrawal

**Found by** a tester of the clients, a model. The command stopped before its receipt, though the ballot was saved. One of its candidates then withdrew. The same command now refused the marks, and fetched no receipt.

**Cause.** It checked the marks against the present ballot before it looked for an unfinished one.

**Fix.** After a change, it first asks the intake nodes whether the unfinished ballot has arrived, and if so finishes with it. Treating every unfinished ballot as final would have cast for a withdrawn candidate where nothing had left.

**Tests.** `TestAFederationsElection` repeats such a command, and `TestOnlyASavedBallotHasArrived` has both cases.
