# A wrong mail password reached no watch

**Found by.** A tester of the connectors, a model.

**How it showed.** `roll serve` ran with a wrong password, and its form took requests that were never mailed.

**Cause.** It logged in only when a member had asked, and then only warned.

**Fix.** It logs in at its start and every ten minutes. A failure is a warning, and fails the form's health, which the watch reads. `service` tries the login too.

**Test.** `TestTheFormTellsOfAWrongMailPasswordAndGivesTheContact`.

**Not chosen.** To report a failed mail would show a stranger that the id they typed is a member's.

**A limit.** A registrar with no such form has only the warning.
