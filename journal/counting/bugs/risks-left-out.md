# Declarations left out accepted risks

Found by testers of the operator's tools, of the count and of the history, all models.

**How it showed.** A declaration said nothing of `--accept-risk` if it was made from a folder, if it was the index page of `results --export`, if the replica that was named had died, or if the node had been restored from its backup since. The board page and the checkers never did.

**Cause.** A use lived only in the node's key folder, and each path had to remember to ask for it.

**Fix.** A replica or issuer logs each use, and the checker reports what the log holds. The nodes are still asked, through any replica that answers, in case the result came before the entry.

A record before version 6 has no such entry, and earlier checkers refuse a folder with a further file. So its index page keeps the risks, and `results` reads them from there. Without that page, `results` warns that it cannot tell. A node of such a poll that is restored from its backup still forgets its uses.

**Tests.** `TestAClubFromAnyCopyCountsEachMemberOnce`, `TestReleasedClubFinishes`, `TestAcceptRiskWorksOnce`, and `restore.test.ts`.
