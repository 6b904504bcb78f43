# A reader gave up on a chunk that the replica had just fetched again

**How it showed.** A tester of [the fix for damaged chunks](damaged-chunk-woke-nobody.md) found it. After one flipped bit, `hustings export` from that replica failed in 1 of 20 tries, and in 4 of 4 when a proxy delayed "not found" by 300 ms. The same command then passed.

**Cause.** The replica now had the chunk back so soon that its feed could name it before the "not found" arrived. The reader took the older answer as the last word, and never asked again.

**Fix.** A "not found" does not count as a denial if the peer's feed has named the chunk since the request began. The reader asks again.

**Test.** `TestAChunkThatIsListedAgainBeforeItsDenialArrivesIsFetched` failed before. A second tester ran the case with the fix, and none of 48 exports failed.

**Cost.** A server that keeps naming a chunk and denying it holds `verify` for its whole limit of standstill, and not for 5 s. One that names it and gives errors could already do so.
