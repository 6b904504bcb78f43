# A second envelope was opened after the upgrade

**Found by.** A tester of the paper fixes, a model.

**How it showed.** Release 5.0.0 had opened a member's second envelope, since their first was mistyped. That was mended after the upgrade, and was opened too.

**Cause.** The old file has no stamps, so all its checks were dropped, and with them the only record of what was opened.

**Fix.** Such a file's opened rows keep their checks. They count only if the log has the mark, so cells that were copied into a new row open nothing.

**Test.** `TestAFileWithoutStampsKeepsItsOpenedEnvelopes`.
