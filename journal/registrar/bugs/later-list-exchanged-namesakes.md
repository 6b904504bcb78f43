# A later list exchanged two namesakes

**Found by.** A tester of the registrar's office, a model.

**How it showed.** One registrar's later list swapped two namesakes' ids. Nothing objected, and neither could vote.

**Cause.** Only a change of name made the registrars compare their lists.

**Fix.** A member who gets the address that a namesake had is named, and needs `--namesakes`.

**Test.** `TestALaterListExchangesNoNamesakesUnasked`.
