# A club went on from an older copy of its data, though its keys showed that ballots were missing

**How it showed.** A tester of the operator's tools put back an earlier copy of a club's `data` folder, and left `keys` as it was. The club said "Leave this running", and answered `ok` to the health check.
Three ballots with receipts were gone, and the issuer was "reading the log" for ever. The officer could still end the poll, but no result came in the 40 s that the tester waited.

**Cause.** A lone replica learns of a longer log only from its witness, whose memory is in the same folder. The issuer keeps its last checkpoint among the keys, and waited for a log of that length in silence.

**Fix.** Before it starts any node, a club gives the replica the issuer's checkpoint as its saved one, if that is later. A lone replica already stops if it cannot reach its saved checkpoint. The club then says to put back the latest copy.

**Test.** `TestAClubDoesNotGoOnFromAnOlderCopyOfItsData`, which failed before.

**Cost.** None that I know of.

**What failed.** My first fix opened the log file itself, and refused unless that held the issuer's checkpoint. The same tester showed that this refused a damaged or deleted log for good, which the replica can rebuild from its consensus folder.
`TestAClubRebuildsALogThatIsLostOrDamaged` failed with that fix.

**In the fifth release.** An older copy of the whole folder is [noticed too](../club-anchor.md), and the club hands the issuer's checkpoint to the replica in memory. A lone replica that is not a club's now asks the issuers when it restarts,
as five do, and stops if one has read more (`TestALoneReplicaAsksTheIssuers`). So in a poll it waits for them. An issuer's health also says that the log was once longer (`TestAnIssuerSaysThatTheLogWasOnceLonger`).
