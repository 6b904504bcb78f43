# An old list or an old page put a corrected address back

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** The review of the third release found it. After an address was corrected and the code replaced, a club's restart put the old address back and mailed the new code there. So did `roll import --update` of the old list, and a second clerk who saved another field on a page that was already open.

**Cause.** Each of the three wrote a whole row from a source that was older than the book.

**Fix.** An import now keeps the book's name, email or postal address wherever the history shows that the listed one was replaced, and names the member. `--undo-corrections` overrides that. The desk's form carries the addresses that it showed, changes only those that the clerk changed, and refuses if someone else changed the same one. The database checks in the same transaction that the row is still the one that was read.

**Tests.** `TestAClubsRestartKeepsACorrectedAddress`, `TestAnOldListPutsBackNoCorrection`, `TestAChangeFromDetailsThatAreOutOfDateIsRefused`, and the test of a clerk with an old page in `web/test/desk.test.ts`.

**Cost.** A member who really returns to an earlier address needs the flag or the desk.

**A list no longer changes a corrected name or postal address.** A tester of the fix found one more case. If a correction only reordered an address's words, as from 4/12 to 12/4, and the old list was also respelled, the two
addresses were equally near, and `--update` or a club's restart put the old one back. So did any old address in other words. The cause was that a guess of likeness decided whether to write.

Now that guess only decides whether the row is passed over or stops the import, and nothing but `--undo-corrections` or the desk changes those two details again. To pass over every such row would have sent a replacement code to an address that
the registrar meant to correct a second time. An email address has only one spelling, so a third one is still taken. `TestNoUpdateChangesACorrectedNameOrAddressAgain` failed before.
Three rows of `TestAnOldListThatWasSavedAgainPutsBackNoCorrection` were updates, and are now refusals. That is the cost: a member who moves twice needs the flag or the desk.

**An accented domain.** A review of these fixes found that an old email address returned if the list spelled its domain in the `xn--` form, or the other way round. Addresses are now compared as they are mailed (`TestAnOldEmailAddressDoesNotReturnInAnotherSpelling`).

**On the third release.** `TestAClubsRestartKeepsACorrectedAddress` fails at b7a05b1, where the replacement goes to the old address. In the browser test of a clerk with an old page, the second clerk's save puts the old address back there.
