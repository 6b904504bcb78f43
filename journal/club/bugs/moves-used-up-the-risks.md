# A club's moves used up its risk entries

Suspected by a tester of the club's fixes, a model, from reading.

**How it would show.** After 64 moves, the log refused the entry for a real loss, so the checkers did not report it.

**Cause.** One limit served all causes.

**Fix.** The limit is for each cause. A loss that the log refuses then follows 64 that it declares.

**Test.** `TestNoCredentialOutlivesItsClaim`, and its vectors in both checkers.
