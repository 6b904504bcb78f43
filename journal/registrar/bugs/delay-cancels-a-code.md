# A notice of delay cancelled a code

A tester of the connectors, a model, found this.

**How it showed.** The notice returned the whole mail. The code was replaced, the mail arrived, and the new code waited for a letter.

**Cause.** A quoted code was always replaced, and its address always taken for dead.

**The fix.** The code is replaced just before the next mailing or letter that takes its successor. That happens once, since the next mail may be delayed too. A second such notice is listed for a person.

**Test.** `TestADelayedCodeWorksUntilItsReplacementIsMailed`.

**What failed.** The first version left these members to `roll send` alone, and `TestEveryMemberGetsMailOrALetter` showed that they lost their letter. **What it costs.** The quoted code stays good in the sender's own mailbox until that next command.
