# A restored registrar opened a second envelope

**Found by.** A tester of the paper fixes, a model, from reading.

**How it showed.** A member's second envelope was opened, since their first was mistyped. The last registrar went back to a copy from before its marking, the slip was mended, and clerks were told to open the first too.

**Cause.** The log shows that a slot is marked, but not for which envelope. A registrar took a mark with no opened envelope for a command that had been killed, and picked afresh.

**Fix.** The choice is stored before the marks are posted. A registrar that has a mark and no choice stops, and names the envelopes. It goes on with the last file that it wrote, or with a person's word in the column `action`.

**Test.** `TestARestoredRegistrarOpensNoSecondEnvelope`.

**Also found.** Asking whether a mistyped envelope's slot is marked panicked. A killed marking could leave such an envelope for `paper attest`.
