# Mail kept the old title after a correction, and the old closing time after an extension

**How it showed.** A tester of the clients found both by reading the code.

**Cause.** Letters took the title from the manifest alone, and a mailing made its form once, although it can run for days.

**Fix.** A registrar's view of the board keeps the corrections of the title, and a mailing makes its form again whenever it has read the board, which is about once a minute.

**Test.** `TestMailHasThePresentTitleAndClosingTime` failed before.

**Cost.** None. A folder that an earlier release had already read past a correction keeps the old title until `roll/board` is deleted.
