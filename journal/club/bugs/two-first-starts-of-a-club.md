# Two first starts of a club at once left the wrong keys on its disk

**How it showed.** A tester of the operator's tools started a new club twice at the same moment. In 38 of 50 tries the one that went on gave out codes, and then could not be started again until the backup's keys were copied in. Starts 300 ms apart did no harm.

**Cause.** Each made its own keys, and passed over a file that the other had written meanwhile. The folder is locked only afterwards, so that bad input leaves no folder behind.

**Fix.** A start reads each key back, in a fixed order, and ends if that is not its own.

**Test.** `TestAClubGoesOnWithNoKeyThatAnotherStartHasReplaced` failed before, in 10 of 10 runs. **Cost.** None.
