# `verify` left spoiled papers out of a contest's totals

**Who found it.** A model that used the help desk as a clerk would.

**How it showed.** It said "8 valid, 1 blank" of 10 ballots.

**The cause.** The line had no place for them.

**The fix.** It gives them, if there are any.

**Test.** `TestPaperIsCountedAndKeptApart`. It was seen to fail without the fix.
