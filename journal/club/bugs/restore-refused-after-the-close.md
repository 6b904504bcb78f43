# A restore after the close was refused

**Found by.** A tester of the registrar's office, a model.

**How it showed.** `restore` refused the last list if one of its strikes had never been amended.

**Cause.** The new book took the strike on as a duty, and no duty can begin after the close.

**Fix.** It takes on none then.

**Test.** `TestARestoreAfterTheClosePassesAStrikeThatWasNeverAmended`.
