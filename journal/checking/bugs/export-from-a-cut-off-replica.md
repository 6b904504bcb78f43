# An export from a cut-off replica saved an old record

**Who found it.** A tester of the clients' history, a model.

**How it showed.** After the result, the export succeeded with one of five ballots, said that the poll was open, and refused to be repeated.

**The cause.** It took the log of the one server that it was given.

**The fix.** If the copy has no result, the export checks the URL as `verify` does, which asks the other replicas. If that finds a verified record which extends the copy, it completes the copy.

**Cost.** An export during the poll checks the log twice.

**Test.** `TestResultsExportsTheRecordThatItVerifiedPastAReplicaThatLags`, seen to fail without the fix.

A tester of the fixes, a model, found that `results --export` still could not finish an early copy. It now does, and the same test shows it.
