# Later lists that added nobody were not compared

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** One registrar's list gave an id to another person. Both runs of `join` succeeded, and the member could not vote.

**Cause.** Registrars compared only when there were slots to publish.

**The fix.** Their words now carry a digest of the ids, classes and names of the slots that have not left. Where it differs, the other registrar asks for the slot file, which now marks strikes too, and must confirm each difference.

**Test.** `TestLaterListsThatAddNobodyAreCompared`.

**What was weighed.** A fresh challenge on every run would have made a repeated `join` wait for a registrar who had finished. **What is left.** Each registrar's own folder takes its list before the comparison, on that registrar's confirmed numbers. If they then give up on `join` and send codes, its strikes and replacements are posted.
