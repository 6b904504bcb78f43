# A replica on another branch lost its download at a stop

**Who found it.** The model that wrote the catching up, which left it open.

**How it showed.** A replica whose log the board has not adopted fetches the whole of the adopted one. Each stop began that again from nothing, so one that restarted more often than a download takes never came back.

**Cause.** `log.next` was synced only at its end, and every start deleted it.

**Fix.** It is synced every 32,768 entries. The next start keeps it if one range's proof shows that the adopted log begins with it, and otherwise deletes it.

**What is left.** While the board has yet to adopt a log, a stop still drops a half-fetched candidate. Nobody vouches for one, so each of its entries would have to be checked again anyway, and a liar could leave a new file at each start.

**Test.** `TestAReplicaOnAnotherBranchKeepsItsDownloadThroughAStop`.
