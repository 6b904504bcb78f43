# After an upgrade, mail kept a title that had been corrected before it

**How it showed.** A tester of the operator's tools found it, with a correction that the third release had logged and read.

**Cause.** A registrar keeps what it has read of the board in `roll/board`, and never reads an entry twice. The third release kept nothing of a correction or of the officer's stop, and the fourth went on from its file.

**Fix.** A file with no `draws` field is an earlier release's. Its checkpoint and strikes are kept, and the log is read again from its start.
The first fix dropped the strikes too. A tester of it found that a club then refused a struck member's new id, and with it the other late members. A club now also reads the board before each import.

**Test.** `TestAnUpgradeForgetsNoCorrectedTitleAndNoStrike` failed without the fix, and with the first one.

**Cost.** A registrar's first command after the upgrade reads the whole log.
