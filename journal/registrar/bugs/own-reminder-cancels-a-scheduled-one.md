# A reminder by hand cancelled a scheduled one

A tester of the connectors, a model, found this.

**How it showed.** After one `roll remind`, the first scheduled reminder went to nobody.

**Cause.** Both kinds shared the numbers of their rounds.

**The fix.** A scheduled one goes to whoever has had no reminder since its time. Separate numbers would have repeated the present round at an upgrade.

**Test.** `TestScheduledRemindersAreCountedApart`.
