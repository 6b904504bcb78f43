# A restored registrar mailed a stranger

A tester of the operator's tools, a model, found this.

**How it showed.** A stranger's address was corrected, and the registrar was restored with its last list. The next mailing gave the stranger a working code.

**Cause.** Corrections lived only in `roll/`.

**The fix.** They are now sealed beside the backup, and a restore makes them again. A member who still differs from what was saved keeps their code and is sent nothing until `roll correct` settles it. The backup may not have been attached, so a restored folder also mails nobody until `roll confirm`.

**Test.** `TestARebuiltBookUndoesNoCorrection` and `TestAnOldCopyIsShownTheCorrectionsThatItLacks`.

**What was guessed wrongly.** The first version let an old copy overwrite the saved corrections, which were the later. A place for them in the slot file was given up, since each correction would have rewritten millions of lines. A question at `roll send` would have been answered by every script's `--yes`.
