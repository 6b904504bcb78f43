# An old list or an old page put a corrected address back

**How it showed.** The review of the third release found it. After an address was corrected and the code replaced, a club's restart put the old address back and mailed the new code there. So did `roll import --update` of the old list, and a second clerk who saved another field on a page that was already open.

**Cause.** Each of the three wrote a whole row from a source that was older than the book.

**Fix.** An import now keeps the book's name, email or postal address wherever the history shows that the listed one was replaced, and names the member. `--undo-corrections` overrides that. The desk's form carries the addresses that it showed, changes only those that the clerk changed, and refuses if someone else changed the same one. The database checks in the same transaction that the row is still the one that was read.

**Tests.** `TestAClubsRestartKeepsACorrectedAddress`, `TestAnOldListPutsBackNoCorrection`, `TestAChangeFromDetailsThatAreOutOfDateIsRefused`, and the test of a clerk with an old page in `web/test/desk.test.ts`.

**Cost.** A member who really returns to an earlier address needs the flag or the desk.

**What is left.** A tester of the fix found one more case, for which no fix has been tried. If a correction only reorders an address's words, as from 4/12 to 12/4, and the old list is also respelled, the two
addresses are equally near, and `--update` or a club's restart puts the old one back. The import names that change.
