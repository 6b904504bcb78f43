# A recount drew a lot despite `declare_ties`

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Two candidates reached the quota level, and one took the vacancy by lot.

**The cause.** The main count never has more candidates at the quota than seats, so that lot had no guard. A recount can, when a sitting member is below the quota.

**The fix.** A level group that is larger than the open seats is declared under every rule. No recount is signed, so this holds for older records too.

**Test.** `TestARecountDeclaresItsTieAndCanGoOnFromIt`. It was seen to fail without the fix.
