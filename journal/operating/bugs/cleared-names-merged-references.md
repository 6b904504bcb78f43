# Emptying two names on the officer's page gave one region's contest to another

**Found by** a tester of whole elections in Firefox, a model. The officer emptied both classes' ids, and typed new ones. Both regional contests then belonged to the first class, under "no mistakes". The [fix that has references follow](references-follow-an-edit.md) caused it.

**Cause.** References followed a name even when it became empty, and two empty names are the same.

**Fix.** While anything refers to a name, an edit that empties it, or makes it the same as another, is refused. The page keeps the typed text with that message, and the next name that is typed takes the references along.

**What was not taken.** To count a nameless table as a rival gives the first class's references to the second. Not to follow an empty name leaves a group's old name behind, where it passes for an outsider's.

**Test.** `TestANameThatIsReferredToStaysItsOwn`.
