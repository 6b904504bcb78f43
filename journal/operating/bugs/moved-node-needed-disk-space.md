# A node that had once moved could not start on a full disk

**Who found it.** A tester of whole elections, a model, by reading.

**How it showed.** An intake node writes nothing, and so runs on a full disk. One that had been restored or moved would have failed at each later start.

**Cause.** It wrote its address book at every start, in case the move was new.

**Fix.** A book that equals its file is not written.

**Test.** `TestABookThatIsStoredIsNotWrittenAgain`.
