# Two corrections could swap candidates, with an invisible character

**Found by** a tester of whole elections, a model. "Ann" was corrected to "Bob" and "Bob" to "Ann", each with a left-to-right mark, and the declaration named the loser.

**Cause.** The record's rule against namesakes folds only ASCII, since checkers have different editions of Unicode's tables.

**Fix.** The officer's command, and each registrar's that agrees to it, also compare names as they read. The record's rule stays. Letters of another script that look alike still pass, and every correction is listed in the declaration.

**Test.** `TestACorrectedNameDoesNotReadAsAnothers`.
