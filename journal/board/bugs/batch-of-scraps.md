# One proposal hung every replica, and a restart did not help

**How it showed.** A follower proposed 8 MiB of distinct three-byte scraps. No receipt came in 30 s with the liar stopped, nor after the other four had restarted. The review of the third release found it.

**Cause.** Each scrap got a ticket, 1.7 million in all, and a timer walked all open tickets under the applier's lock every 50 ms. The batch was committed, so each start applied it again.

**Fix.** Bytes that do not parse get no ticket, the timer walks only the tickets that were submitted here, and a batch has at most 1.25 MiB. The review's prototype also capped the number of entries in a batch.
That is not needed with the smaller batch, and would have changed what an old write-ahead log means.

**Test.** `TestABatchOfScrapsDoesNotHangTheBoard`, from a follower and from the leader. Its batch is now the largest that a replica accepts.

**Cost.** None that was measured. Honest batches were already about 1 MiB at most.
