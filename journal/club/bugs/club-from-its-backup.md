# A club that was started from its backup gave members one another's codes

**How it showed.** A club's folder was lost before the opening, and its backup was copied in its place. The same command began a second log under the same fingerprint, drew the slots afresh and mailed the same eight codes to other members.
One member voted twice, another was shut out, and the record verified. A tester of the operators' guides found it.

**The cause.** A manifest and keys with no data were taken for a first start that had stopped early. A code depends only on the key, the election and the slot.

**The fix.** A club makes its `data` folder before its manifest, and refuses a manifest without one. That covers the backups of earlier releases too.

**What was rejected.** Keeping the slots in the backup would mend the codes. But after the opening, the same start would still forget every ballot.

**Test.** `TestAClubDoesNotGoOnFromItsBackupAlone`.

**The cost.** A club that loses its folder must hold a new election.

**What is left.** The same tester followed the guide's way of moving a club, which did not say to stop it first, and a ballot with a receipt stayed on the old machine. The guide now says so.
I thought that no program on one machine could tell a whole, older copy of its folder from the latest. The fifth release does, with [an anchor](../club-anchor.md).
