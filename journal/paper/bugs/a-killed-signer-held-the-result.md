# A killed signer kept a held result back

**Found by.** A review of the paper fixes, by a model.

**How it showed.** `officer papers` was killed while it waited for the meeting. The club ran on, and no result came.

**Cause.** The key folder had only the hash of the papers, so nothing else could sign for them.

**Fix.** It has the papers too, and every program that runs for long with that key signs for them at the time. Ctrl-C removes them. So does going on from a copy, whose papers may since have been corrected. The hash now covers `--missing`, so a command with another number ends the earlier one.

**Test.** `TestAClubSignsForAKilledCommandsPapers` and `TestOnlyTheLastPapersAreSignedForAKilledCommand`.

**A limit.** Some program must run with each signer's key.

**Not chosen.** Signers could leave signed entries with the replicas. But then every replica would know the paper votes before the meeting.

**What the fix broke.** A tester put back a club's folder from before a correction, and it published the old papers by itself. Agreeing to papers now counts as a change of the book, which the club's anchor follows (`TestAClubRefusesACopyWithReplacedPapers`).
