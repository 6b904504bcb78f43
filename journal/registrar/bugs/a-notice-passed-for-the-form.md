# A notice passed for the lost-code form

**Found by** the fixer of an earlier bug, a model. A host answered 200 with "Back soon" in place of the form, and the night watch said nothing.

**Cause.** The watch read only the status of that page.

**Fix.** It also looks for the form's field, which release 5's form has too. The replicas do not look at this form, so the close is not affected.

**Test.** `TestTheWatchTellsTheFormFromANotice`, which failed before. It uses the real page, so the two cannot drift apart.
