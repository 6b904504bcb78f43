# Logs that were set aside filled the disk

**How it showed.** In a simulation, a leader had one replica set its log aside ten times in 45 s, and was not barred. Each was a whole copy. The review of the third release found it.

**Fix.** The latest stays whole. So does any that extends what stands of the live log, since its own entries could still come to stand. Each of the others is cut down to the entries that the live log lacks, and none of those is deleted.
The review's prototype deleted folders by age, which could have lost entries that have receipts.

**Tests.** `TestLogsThatAreSetAsideDoNotFillTheDisk`, which allows at most three whole copies at any time and demands one in the end, and `TestThinningALogThatWasSetAsideLosesNoEntry`.

**Cost.** The tails are never deleted, so a liar can still use disk at the rate at which it can make valid entries lose. Thinning runs in each start once the replica has a checkpoint, and again before it sets another log aside.

**The first fix left a gap.** A review of the tests found that the bound of three copies had been dropped. Thinning ran only in the background, and a replica that stopped first skipped it, so nothing bounded the copies while the lies went on.
The bound in the first test does not fail without that fix, since the thinning of each start has time to run there. `TestALogIsSetAsideOnlyAfterTheEarlierOnesAreThinned` plants copies that have missed it, and fails without the fix.
