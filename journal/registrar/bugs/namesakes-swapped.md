# Two registrars' lists could swap two namesakes

This bug came in with [the new import](../the-roll-is-the-latest-list.md), and a second reading of the tests that were deleted then found it.

**How it showed.** The first registrar has `3,Cy Diaz,cy@…` and `4,Cy Diaz,dad@…`. The second has the two addresses the other way round. The fourth release refused that list, and the new import took it with no question.
By reading, each of the two then gets codes for two different slots, so neither can vote.

**Cause.** `Member.Fits` compares only the names where both lists have one, since registrars may rightly hold different addresses for a member.

**The fix.** A row counts under `--differ` if none of its addresses is its own slot's, and its name with one of them is another id's. `TestRegistrarsMustAgreeOnNamesakes` failed before it.
The slot file's marks are sorted only once a row's address differs, which takes 16 bytes a slot. Namesakes whose lists share no address still cannot be told apart.

## A stale list with another name undoes corrections

The same reading found that a stale list with "Ms Ann Lee" for "Ann Lee" puts back a wrong address that had been corrected. A new name is taken for a new person, whom the correction does not concern.
Before any code had gone out, a plain yes applied that, and the code then went to the wrong address.

Keeping the correction would be wrong too: a widow who takes over a membership at its old address would have her code sent elsewhere. The list cannot show which case it is, so a person now gives the number with `--undo`.
`TestAPlainYesUndoesNoCorrection` failed before it.
