# A PIN in Arabic digits was refused

**Found by** a tester of [the fix](check-code-lost.md) that added the PIN, a model. Three right tries then ended the check code.

**Cause.** The PIN was compared as typed, unlike every code.

**Fix.** It is read as codes are. The test of the PIN in `web/test/aftercast.test.ts` now types it both ways, and failed without that.
