# A result died with its machine, and no copy could be counted

Found by a tester of the club's fixes, a model. It was new with the backup's note of the result.

**How it showed.** The machine died before anyone had taken the record. A copy with every ballot was told to hold a new election.

**Fix.** The record now goes to the backup before that note does, and the refusal says where it is. Counting a copy with the same close was rejected, since its papers, proxies and lots [can still differ](sealed-copy-gave-a-second-result.md).

**Test.** `TestACopyOnANewMachineDecryptsNoSecondList`.
