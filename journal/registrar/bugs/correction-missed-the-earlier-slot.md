# A correction during a change of class replaced no code

**Found by.** A tester of the registrars' work, a model.

**How it showed.** The code in the wrong mailbox still voted. If a later list took the change of class back, the correction vanished too.

**Cause.** The correction went to the member's new slot, which had no code yet and could be dropped.

**Fix.** It is refused, at the desk and in a file, until the officer has amended the roll or a list has taken the change back. The first ends the earlier code, and after the second the correction replaces it.

**Test.** `TestNoCorrectionMissesTheCodeOfAnUnfinishedMove` failed without the fix.

**Not chosen.** Correcting both slots would give a member two histories to keep in step, for a state that should last minutes.
