# An empty box under "Active" gave a vote

**Found by** a tester of the fixes to member lists, a model. "R.I.P.", "Left the club in 2020" and a decomposed "Décédé" passed too.

**Cause.** The box counted as an empty cell in every column. That is right under "Deceased", and the opposite under "Active".

**Fix.** Each kind of column reads it in its own way. Words are compared in one Unicode form, without their dots.

**Tests.** `TestAnEmptyBoxUnderActiveMeansNo`, and new cases of `TestAMemberWhoIsMarkedAsGoneStopsTheList`. Both failed before.
