# The slots that releases 3 and 4 kept beside a backup did not open

**How it showed.** The changelog's steps were compared with every row of the stored formats that had changed since release 6. One row said that version 1 of `BACKUP.slots` "needs the release that wrote it", and no step said so. Release 6 read that version.

**Cause.** The file went when the journal came, and came back in 99007f2d8 with only its second version. A registrar that last published under release 3 or 4, and then lost its machine, could not rebuild its roll with `restore --members`. The file was unharmed.

**Options.** An upgrade step would have cost no code. But the old release cannot read a log that this one has gone on with, and stored data is promised to open. So the reader is back, in 20 lines.

**Test.** `TestSlotsOfTheFirstVersionStillOpen` failed without the fix. It seals the file as those releases did, and holds no file that one of them wrote.
