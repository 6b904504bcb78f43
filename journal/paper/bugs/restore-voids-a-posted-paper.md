# A restore voided a posted paper

A tester of the club's fixes, a model, found this. Release 5.0.0 opened the envelope, though perhaps for the wrong member.

**How it showed.** A member got a new letter after the copy, and voted by post. After the restore, `paper mark` set the envelope aside.

**Cause.** The fix that salts later codes also salts their return codes.

**First attempt.** The next letter told the member that their paper might not count. That lost the vote of anyone who did not act on it.

**Fix.** A return code that has the copy's salt, and that the copy had not published, is taken for the oldest code that its member can have had since. So any cancellation that the operator repeats ends it, and the member is told to vote again. Comparing version numbers would not do, since the operator need not repeat the steps in their order.

A late member's slot says nothing after a restore. So three bytes of their code's tag are now a keyed label of their details. A label of the id alone would let a paper count that went to a wrong address. It costs strength: in a club, a guessed return code now passes once in 2³² envelopes, and not once in 2⁵⁶.

**What is left.** A paper is still set aside if its late member's details have changed, if they were late in a club before version 6, or if it was made after a move or restore that the copy lacks. The next letter therefore keeps its warning. A tester, a model, also found that a change of details after such a paper is marked makes `paper mark` refuse the bureau's own row. Its message gives the code to put there.

**Tests.** `TestAPaperFromAfterTheCopyCounts` and `TestAClubsCopyDoubtsWhereItsLettersWent`.
