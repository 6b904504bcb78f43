# The second checker blamed replicas that only lagged

**How it showed.** A tester of the clients gave it a receipt while only two lagging replicas were in reach. It said "FAILED check A17", which tells a member that their ballot was dropped. `hustings verify` said that it could not finish.

**Cause.** It took the longest checkpoint that came within 2 s for the record's own.

**Fix.** If a receipt's log is longer, it asks every server in turn and waits for each. It blames the publisher only if all have a shorter log, and otherwise ends as unfinished.

**Test.** "servers that lag behind a receipt…" in `web/checker/http.test.ts`, which failed without the fix.

**Cost.** A server that does not answer delays that verdict.
