# Moving a paused club erases its keyed papers (open)

**Found by** a tester of the registrar's tools, a model, on the real programs. Clerks keyed three papers while a restored club was paused. After `club move`, the desk had none. A restart in place of the move kept all three. No wrong result was seen.

**Cause.** The first start of a moved folder asks for new keys. If the club is still paused, `settle` takes that for another restore, which [ends every keying](../../paper/bugs/restore-undid-a-mending.md).

**Not fixed.** It was found too late to test a change to the restore. The club's duties would need to tell a move from a restore.

**Test.** `TestMovingAPausedClubKeepsItsKeyedPapers` is expected to fail.
