# An export could not go on after a full disk

The review of the third release found it. A full disk left the export's `manifest` empty. The next run compared it with the real one, and said that the folder held no unfinished export.

A folder that holds nothing but the start of this election's manifest now counts as unfinished. A run that goes on from more than that no longer writes the manifest again, which could have cut a whole one short.
Writing it through a temporary file was the other way, but a killed run would then leave a stray file, which the next run would refuse.

The test is `TestAnExportGoesOnAfterAFullDiskLeftItsManifestEmpty`. The fix costs nothing.

**On the third release.** `TestAnExportGoesOnAfterAFullDiskLeftItsManifestEmpty` fails at b7a05b1, which calls the folder not empty.
