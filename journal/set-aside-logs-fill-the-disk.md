# Logs that were set aside filled the disk

**How it showed.** In a simulation, a leader had one replica set its log aside ten times in 45 s, and was not barred. Each was a whole copy. The review of the third release found it.

**Fix.** The latest stays whole. So does any that extends what stands of the live log, since its own entries could still come to stand. Each of the others is cut down to the entries that the live log lacks, and none of those is deleted.
The review's prototype deleted folders by age, which could have lost entries that have receipts.

**Tests.** `TestLogsThatAreSetAsideDoNotFillTheDisk`, which now demands one whole copy where it allowed three, and `TestThinningALogThatWasSetAsideLosesNoEntry`.

**Cost.** The tails are never deleted, so a liar can still use disk at the rate at which it can make valid entries lose. Thinning runs once in each start, after the replica has a checkpoint.
