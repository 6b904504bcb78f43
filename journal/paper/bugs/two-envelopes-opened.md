# Two envelopes of one member were opened

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** After an earlier row was mended, or a bureau added a member who had an envelope at a desk, a second round said `open` for another envelope.

**Cause.** The first good row of each file was opened, and nothing remembered an earlier round.

**Fix.** The registrar who lists a slot last on the log picks its envelope. It stores that in its register before it writes the file, and never accepts a second. It judges once more after posting, in case another registrar's marks came between.

**Test.** `TestOnlyOneOfAMembersEnvelopesIsEverOpened` fails without that memory. The six seeds of `TestEveryPaperIsCountedOnce` do not, though they look for it.

**Not chosen.** If every registrar bound itself to one envelope, a first one with a bad code of another registrar would shut the member out.

**A limit.** A registrar that goes back to a copy from before its pick relies on the envelope file for it. Given the bureau's own file, it picks the first good row again.
