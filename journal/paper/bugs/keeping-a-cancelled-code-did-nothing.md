# Keeping a cancelled return code did nothing

**Found by.** A tester of the registrar's fixes, a model, left it as a lead. No release had this command.

**How it showed.** In a restored club, `hustings paper decide keep CODE` said "That is noted" of a code that the same folder had cancelled. Its envelope was still set aside.

**Cause.** The command stored any decision about a genuine code, and the marking reads such a decision only where it has a doubt.

**Fix.** The command refuses to keep such a code, by the same test that the marking uses.

**Test.** `TestARepeatedCancellationSparesThePaperThatFollowedIt` runs the real programs, and failed without the fix.

**The same tester's other leads.** A second `roll accept-copy` is taken for a snapshot, and ends every keying. It asked first, and its question now names that cost. Two others were left, since they give no wrong answer. `roll strike` refuses a member who is not yet on the roll, and says so. A repeated letter with a replacement code says again that it replaces the earlier code.
