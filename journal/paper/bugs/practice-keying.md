# Practice keying counted

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** Two clerks tried the page before the close, and their paper displaced the real paper 1. Keying also worked after the result, and for paper 1921 of seven.

**Cause.** The desk read nothing of the log.

**Fix.** A new paper's number must be at most the number of marked envelopes, and nothing is keyed once the papers are published. A registrar's first marks void any readings that 5.0.0 took before them.

**Test.** `TestARepeatedOrStaleFormChangesNothing` fails without the bound. `TestReleasedPracticeKeyingDoesNotCount` starts from a folder of 5.0.0.

**A limit.** Readings have no times. If 5.0.0 has already made the marks, its practice papers look like any others, and clerks must mend them.
