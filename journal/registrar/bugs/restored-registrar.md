# A restored registrar replaced nothing, mailed old addresses and let removed clerks in

**How it showed.** The review of the third release found it. With an old copy of `roll/` put back, the desk said that a stolen code no longer worked, and had replaced nothing. `roll send` mailed a replacement to the address from which it had been taken. A removed clerk signed in again.

**Cause.** The book took a missing record for proof that nothing had happened, and the clerks were part of the copy.

**Fix.** A reissue now always posts the next version. Skipping it when the book holds its own record of the last reissue is not enough, because the copy may date from between that reissue and its mail. A member whose version on the board is one that the book did not ask for is left out of mailings, letters and exports until named. Clerks now live in the key folder, and `hustings restore` empties that list.

**Tests.** The tests in `internal/party/registrar/restore_test.go`. `TestRollChangesAreOnTheRecordOrRefused` asserted that a repeated reissue does nothing, which was the bug. It now asserts that each posts exactly one entry.

**Cost.** A repeated `roll reissue` uses another of a code's 127 versions. A correction that is later than the copy and came with no replacement leaves no trace on the board, so it cannot be detected: `restore` and the guide say to make such corrections again. I considered a stamp outside the book that detects any old copy, and dropped it, since it could not have named the members either.

**On the third release.** `TestAfterARestoreTheDeskReallyReplacesACode`, `TestAfterARestoreAReplacementDoesNotGoToTheAddressThatWasCorrected` and `TestAnOldCopyBringsBackNoClerk` each fail at b7a05b1 on their own fault. The last needed the old way to reach the clerks.
