# A slot file of another draw mailed members one another's codes

**How it showed.** The review of the third release found it. A registrar lost `roll/` and imported the list afresh. The refusal to send advised importing with a slot file. `roll slots` wrote one from the new draw, and with it every member was mailed someone else's code.

**Cause.** An import took any slot file for the published order.

**Fix.** A slot file's first line now says how many of its slots the writer had published, and an import answers for no more than those. The refusal names the right sources. Having `roll slots` ask the board would not have covered a board that is out of reach, or the file of a draw that was given up. Deriving each code from its member's id would have let the board check the order, but the registrar's key and list would then undo `roll erase`.

**Tests.** `TestASlotFileFromAFolderThatDidNotPublishSendsNobodyAnothersCode` and `TestOnlyTheSlotFileOfABookThatPublishedRestoresARoll`.

**Cost.** The slot file has version 3. One that was written before the roll was published restores a folder only with `--trust-slots`.

**Files of earlier releases.** Those of versions 1 and 2 cannot say, and were at first trusted as before. A tester of the operator's tools mailed 8 of 8 members another's code with one. They now need `--trust-slots` too, except for the file beside a backup,
which was only ever written after publishing. `TestASlotFileOfAnEarlierReleaseIsNotTakenForThePublishedOne` failed before.

**On the third release.** `TestASlotFileFromAFolderThatDidNotPublishSendsNobodyAnothersCode` fails at b7a05b1, where 16 of 20 members were mailed another's code.
