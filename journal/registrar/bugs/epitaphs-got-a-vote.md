# "The late Ann Lee" got a vote

**Found by.** A tester of the registrar's office, a model, from reading.

**How it showed.** That name, "Ann Lee (RIP)" and FALSCH in a second status column raised no doubt.

**Cause.** Those words counted only in other columns.

**Fix.** They stop the list there too.

**Test.** `TestEpitaphsAndForeignDenials`.
