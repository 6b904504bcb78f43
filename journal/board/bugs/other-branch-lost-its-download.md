# A replica on another branch lost its download at a stop

**Who found it.** The model that wrote the catching up, which left it open.

**How it showed.** A replica whose log the board has not adopted fetches the whole of the adopted one. Each stop began that again from nothing, so one that restarted more often than a download takes never came back.

**Cause.** `log.next` was synced only at its end, and every start deleted it.

**Fix.** It is synced every 32,768 entries. The next start keeps it if one range's proof shows that the adopted log begins with it, and otherwise deletes it.

**A log that is not yet adopted** at first still lost its download, since nobody vouches for it, and a liar could leave a new file at each start. That was no reason: a liar can already leave whole ones, and all are deleted at the adoption.
Such a file is now synced in the same way, and at a stop. The next start checks its entries again from the disk, and fetches only the rest. It is still deleted when its log is no longer named.
My first version replayed the kept part without checking it, and would have held a log with a forged entry. The test's second case caught that.

**Tests.** `TestAReplicaOnAnotherBranchKeepsItsDownloadThroughAStop` and `TestTheDownloadOfALogThatIsNotYetAdoptedOutlastsAStop`. The second has a clean stop, and no kill.
