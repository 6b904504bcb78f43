# An earlier stage settled a final tie under `declare_ties`

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Two candidates ended 6 to 6 for one seat. The Scottish and ERS97 counts elected the one who had led at stage 1.

**The cause.** The tie was declared only if a lot was needed. The specification said so, but the guide promised more.

**The fix.** Version 6 declares a tie for the last seats before it looks at any earlier stage, also where ERS97 elects.

**Test.** `TestASeatThatTurnsOnATieIsDeclared`. It was seen to fail without the fix.
