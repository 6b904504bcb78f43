# The checklist called a replica ready that had no voting page

**How it showed.** A tester of the operator's tools found it. Every link in the letters answered 404, and the checklist had "ready" in each replica's row, above the lines that said "SERVES NO PAGE".

**Cause.** The checklist asked each node for its health, but took any answer for a good one.

**Fix.** A node that would be `ready`, and whose public URL says that it is not healthy, is now `preparing`, and the row has its reason. It is not called down, so a busy node sets off no alert.

**Test.** `TestANodeThatSaysThatItIsNotHealthyIsNotReady`, which failed before.

**Cost.** A node shows as ready up to five seconds later, and an overloaded one shows as preparing.
