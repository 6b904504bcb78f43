# A second election overwrote the first one's slots beside the backup

**How it showed.** A tester of the operator's tools kept a registrar's key and its backup for a second election, while the first was open. `join` replaced the first's `.slots` file without a word, and the first's roll could then not be restored.

**Cause.** A file that did not open was taken for a damaged one, and another election's does not open.

**Fix.** Such a file is left alone, and the slots go to one with the election's fingerprint in its name. A restore looks for that one first.

**Test.** `TestASecondElectionLeavesTheSlotsOfTheFirstBesideTheBackup`, which failed before.

**Cost.** A file that is really damaged stays beside the new one, and the registrar must destroy both.
