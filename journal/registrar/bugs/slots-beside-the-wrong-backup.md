# The slots were kept beside a backup that had been destroyed

**How it showed.** A tester of the operator's tools found it. After a lost passphrase, the registrar made a new backup and renamed the `.slots` file, as the runbook said. The next `roll publish` wrote the file under the old name, and a restore from the new backup was refused.

**Cause.** The folder knew one path, which only `join` and `restore` set, and never looked whether the backup was still there.

**Fix.** The folder lists every backup, and `keys backup` adds to that list and writes the slots at once. Each publication writes them beside every listed backup that exists, and warns if none does.

**Test.** `TestTheSlotsAreKeptBesideEachBackupThatExists` failed before the fix.

**Cost.** `join/progress.json` has the new optional field `backups`. A backup that is detached while another is attached falls behind, and a restore from it names the members that it lacks.

**Two faults of that fix.** A tester of it found both. `keys backup` over an old copy of `roll/` replaced a good slot file by a shorter one, which lost the late members' order for good. And a backup that was unplugged went out of date in silence.
A slot file is now never replaced by a shorter one, and each backup that is passed over is named. The same test shows both.
