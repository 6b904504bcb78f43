# Two missed replacements could only be decided together

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** By reading: a stolen first letter could be cancelled only together with the member's own second one.

**Cause.** `paper decide` went by the last replacement that the book had missed.

**The fix.** To cancel now takes the earliest, and says that another is left.

**Test.** `TestTwoMissedReplacementsAreDecidedApart`.
