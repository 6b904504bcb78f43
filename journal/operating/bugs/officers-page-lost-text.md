# The officer's page said "Saved." of text that it had lost

**Found by** a tester of the pages, a model. Text that was typed while the command had stopped, or that the command refused, vanished from its field under "Saved.". An edit of the file by another program went unnoticed under the same word.

**Cause.** A field dropped its text when the edit ended, however it ended. The page read the file only once.

**Fix.** The editor keeps such text, shows it on every view, and counts it as unsaved until it is taken or discarded. It leaves its field once tables may have moved, so that it cannot land on another candidate. A page with no unsaved work follows the file every three seconds.

**Tests.** "text that the command has not taken stays, and is not called saved" and the next test, in `web/test/officer.test.ts`.
