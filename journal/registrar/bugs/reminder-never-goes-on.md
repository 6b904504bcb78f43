# An interrupted reminder never went on

A tester of the connectors, a model, found this.

**How it showed.** Each later run began with the full mailboxes, took them for a limit on the sender, and stopped.

**Cause.** A reminder that was put off did not count as an earlier failure.

**The fix.** It does, and such members come last. So do those whose mail was begun and has no outcome, which covers a kill.

**Test.** `TestAReminderGetsPastFullMailboxes`.
