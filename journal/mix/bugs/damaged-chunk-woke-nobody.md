# A replica fetched a damaged chunk again only after up to 30 s

**How it showed.** A tester of the core flipped one bit of a chunk on a running replica, after the result. `hustings export` from that replica then failed for about 25 s, while `/healthz` said that all was well. Nothing was lost.

**Cause.** The store dropped the chunk when it was read, but the replica noticed that only at its next look, which comes every 30 s. A reader gives up after 5 s.

**Fix.** The store now wakes the replica when it drops a damaged chunk.

**Test.** `TestAChunkThatIsFoundDamagedIsFetchedAgainBeforeTheNextScrub` failed before. A later tester ran the case again, and found that [a reader could still give up](denial-after-a-new-listing.md), and that [a chunk on a bad sector](unreadable-chunk.md) was not fetched again.

**Cost.** A replica looks at each blob once more, just after it has stored it, and at all of them after any damage. That reads the blob's index and syncs the folder.
As before, it finds damage to a chunk of rows only when something reads that chunk, or after a restart.
