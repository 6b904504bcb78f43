# A moved club believed the old machine's visit

Found by a tester of a member's journey, a model.

**How it showed.** The operator had once opened `/reach` on a phone. After a move, the club closed and declared while its URL still led to the old machine.

**Cause.** The note of the visit went with the folder, and ended the club's check of its URL for good.

**Fix.** A move or an accepted copy empties the note. The club then checks its URL again, and takes a new visit at any time, since it may start in its grace period, when it sends no codes.

**Test.** `TestAVisitDoesNotMoveWithItsClub`.

**Still open.** The old machine keeps its own visit. If it is only cut off, it cannot tell that from a network which never let it reach its URL, so it closes and declares a second result. `TestACutOffClubDeclaresNoSecondResult` is expected to fail. To ask for a fresh visit at the close would cure it, but no such club could then close unattended.

A later reading found no small cure either, and wrote no code. Members' requests cannot stand in for the visit, since a poll in which everyone has voted early is as quiet as one that is cut off. Nor can the backup, which may be locked away. Either rule would keep a sound club from its result.
