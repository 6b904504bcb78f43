# A club went on from an older copy of its data, though its keys showed that ballots were missing

**How it showed.** A tester of the operator's tools put back an earlier copy of a club's `data` folder, and left `keys` as it was. The club said "Leave this running", and answered `ok` to the health check.
Three ballots with receipts were gone, and the issuer was "reading the log" for ever. The officer could still end the poll, but no result came in the 40 s that the tester waited.

**Cause.** A lone replica learns of a longer log only from its witness, whose memory is in the same folder. The issuer keeps its last checkpoint among the keys, and waited for a log of that length in silence.

**Fix.** Before it starts any node, a club checks that the log holds the issuer's checkpoint. If not, it stops, and says to put back the latest copy. It changes nothing, so that advice still works.

**Test.** `TestAClubDoesNotGoOnFromAnOlderCopyOfItsData`, which failed before.

**Cost.** A restart reads the log once more.

**What is left.** An older copy of [the whole folder](club-from-its-backup.md) still cannot be told from the latest. An election with one replica that is not a club, and whose replica and mixers all go back together, still halts without this message.
