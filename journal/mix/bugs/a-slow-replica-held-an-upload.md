# One slow replica could hold a custodian's or a registrar's upload for hours

**How it showed.** A fresh reading of the mix for one party that is slow found it. No run had met it.

**Cause.** A party without a listener uploads its blobs to the replicas one after another, and turned to the next only after a failure. A replica may take 79 s for each chunk without failing.
By that arithmetic, the first replica could hold a roll of 6 million slots for about 4 hours, and a custodian's list for longer. Running the command again began with the same replica.

**Fix.** The custodian's loop and the registrar's are now one function. It notes each replica's time for a chunk, and leaves one that takes 2 s or more if another is untried or would finish in under half the time.
So a narrow link does not send whole copies to several replicas. A custodian also no longer starts a list again after one failed chunk.

**Tests.** `TestOneReplicaThatTakesChunksSlowlyHoldsUpNoUpload` took 32 to 40 simulated minutes without the fix. `TestAnUploadOverANarrowLinkTriesEachOtherReplicaWithOneChunk` bounds the cost. Both use the relay's simulated network.

At first an upload never turned with eight chunks or fewer left. A tester of the count showed that a roll of 250,000 then took 582 s, which is nearly all that its command waits. It now turns whenever the rest would take over two minutes, and `TestASlowReplicaHoldsUpNoShortUploadEither` failed without that.

**Cost.** On a link below 4 Mbit/s, an upload that takes over two minutes sends one chunk to each replica that it does not need.

**What is left.** A replica can still take just under 2 s for each chunk, and a few minutes for the last ones.
