# A correction during a run of letters kept the code

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** An address was corrected while its file was being written. The code at the old address cast a ballot.

**Cause.** A code was noted only after it had gone. A kill between a file and its record had the same effect.

**The fix.** Every mail and file is noted first, in a write that fails if the member has changed. That replaced the guess that any mailing might have reached anybody, which now holds only for what an earlier release sent.

**Test.** `TestACorrectionWhileAFileIsWrittenReplacesItsCode`. `TestOnlyMembersHoldCodes` takes random edits, mailings, letters, bounces, deaths and restores, and checks the mails and files that really left.

**What it costs.** Each code that goes out has two events where it had one. One write for each mail would have held a mailing to 250 a second, so a second's mails are noted together. After a crash, the history says of each of those that it may have gone.
