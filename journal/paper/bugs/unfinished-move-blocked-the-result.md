# An unfinished change of class left a paper election with no result

**Found by.** A tester of the registrars' work, a model.

**How it showed.** A list changed a member's class, the poll closed before the roll had settled, and a registrar lost its disk. If the member had voted online, `restore` refused every list. If they had posted a paper, `paper mark` asked for a decision about nobody.

**Cause.** A rebuilt book owed the strike that the lost one had owed, and no duty was allowed after the close. And `paper decide` knew only each member's latest slot, while the earlier one was still on the roll.

**Fix.** A restored book may owe what it can no longer post. Decisions cover each of a member's slots that still works.

**Tests.** `TestAnUnfinishedMoveBlocksNoRestoreAfterTheClose` and `TestAPaperOfAnUnfinishedMoveCanBeDecided` failed without the fix.

**What the fix broke.** A tester of it, a model, found that an old copy took any strike after the close, to no effect. It now takes only one that the log shows, or one of a slot that it lacked. The first test covers that too.
