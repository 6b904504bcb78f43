# No recount could follow a declared tie

**Who found it.** A tester of the counting rules, a model.

**How it showed.** `recount` refused every departure once a seat was undecided, even that of a tied candidate. Recounts of two linked contests also named the same replacement.

**The cause.** The record holds neither the organisation's decision on a tie, nor any recount.

**The fix.** A tied candidate may leave, and `--tie-won-by` gives the decision. Linked contests have [their own fix](one-replacement-in-two-contests.md).

**Test.** `TestARecountDeclaresItsTieAndCanGoOnFromIt`, which cannot be built without the fix.
