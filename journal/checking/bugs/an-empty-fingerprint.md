# An empty `--election` passed any election's record

**How it showed.** A tester of the clients ran the guide's `verify --election "$FINGERPRINT"` with that variable not set, and got "Verified".

**Cause and fix.** An empty value was taken for no flag. `verify`, `results` and `recount` now refuse it.
A value that is no fingerprint at all still fails check A2, which names the publisher. The message gives both the record's fingerprint and what was typed.

**Test.** `TestAnEmptyFingerprintIsNotTakenForNone` failed without the fix. **Cost.** A script that gave an empty value on purpose must leave the flag out.
