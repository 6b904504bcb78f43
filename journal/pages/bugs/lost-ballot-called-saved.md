# A lost ballot was called saved

Found by a tester of the operator's tools. A tester of the clients found the same in the check of a receipt. Both are models.

**How it showed.** After a club went on from a copy, the page and `hustings vote` told a member that their ballot was saved, though the record lacked it.

**Cause.** They believed a stored receipt, even online.

**Fix.** In a club they look the ballot up. If it is missing, they say so, and the member votes again. The copy may hold the claim and lack the ballot, so a club's device now keeps the secret beside the receipt. The command erases it on its first run after the result. The page keeps it until the member erases the receipt. The check of a receipt has a heading of its own for a missing ballot.

Outside a club, a device still believes its receipt, since one intake node's word that a ballot is missing proves nothing.

**Tests.** `TestAClubFromAnyCopyCountsEachMemberOnce`, `TestALostBallotCanBeCastAgain`, and `restore.test.ts`.
