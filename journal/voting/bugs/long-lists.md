# One node's list could freeze the page or fill a reader's memory

**How it showed.** One answer to `GET /entries` that repeated a receipt held the page's only thread for 37 s. One of 128 MiB of empty strings grew a Go reader's heap by 2.5 GiB.
In the other direction, anyone could make a replica build and sort an index of every reissue in order to answer `[]`, which no limit on bytes slows.

**The cause.** Each side did work in proportion to what the other asked for, before it checked any bound. A stranger's signature line made each copy of a checkpoint look new to the page.

**The fix.** The page takes at most 1,000 receipts, in rising order and under one checkpoint, and stops at the first that breaks this. Go reads at most 48 MiB into an array of fixed length,
also for a host's file of keys, which had the same fault. The replica counts by binary search before it lists.

**Tests.** "a list that repeats one receipt…" in `web/client/liars.test.ts`, `TestOneReplicasListCannotFillAReadersMemory` and `TestToSayThatNothingIsNewCostsTheSameHoweverLongTheList`.
The first compared two timings, which could fail on a busy machine. It now counts the signers that are looked up, with the same ratio. The fixes have no cost.

The review of the third release reported it.
