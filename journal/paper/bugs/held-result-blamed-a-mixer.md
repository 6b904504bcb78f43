# A held result was blamed on a mixer

**Who found it.** A model that used the pages as an officer would, and a tester of the counting rules, also a model.

**How it showed.** During a hold, `results` said "check A13 failed: mixer:1".

**The cause.** A sealed record was reported like one that lacks a decryption.

**The fix.** Both checkers call it unfinished, and name no check or party. `verify` says what it waits for.

**Test.** `TestASealedRecordBlamesNobody`. It was seen to fail without the fix.
