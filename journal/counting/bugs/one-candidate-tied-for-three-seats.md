# One candidate was tied for three seats

**Who found it.** A tester of the counting rules, a model.

**How it showed.** A tie with "Re-open nominations" left every open seat undecided, though all but one were re-opened either way.

**The cause.** The undecided seats were simply the open ones.

**The fix.** In version 6 they are no more than the tied candidates can take.

**Test.** `TestASeatThatTurnsOnATieIsDeclared`. It was seen to fail without the fix.
