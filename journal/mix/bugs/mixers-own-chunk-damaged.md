# A damaged chunk of its own shuffle stalled the last mixer

**How it showed.** A tester of the core flipped one bit of a chunk that the last mixer had just stored, before any other node had fetched it. There was no result after 100 s, in 2 of 2 tries, and the mixer's `/healthz` said `ok`. A restart of that mixer gave the result in 2 s.

**Cause.** The store dropped the chunk when a peer asked for it, and nothing stored it again. The mixer then waited without end for the replicas to hold its list.

**Fix.** Until its completion is in the log, a mixer stores its output and proof again from memory whenever a chunk has been dropped.

**Test.** `TestAMakerReplacesADamagedChunkOfItsOwnBlob` covers the store's new method, and so cannot run without it. No kept test shows that the mixer calls it. The tester's scenario stalled once more without the fix, and with it had its result about 2 s after the damage.

**Cost.** A mixer holds its output in memory until the completion is logged, and not only until its proof is made. Its memory at 6 million ballots was measured before this change.

**Not covered.** Decryption shares are stored as they are made, and are not in memory. By reading, damage to one that nobody has fetched still needs a restart of that mixer. Nobody has tried that.
