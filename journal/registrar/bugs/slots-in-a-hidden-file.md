# A killed `roll slots` left the slots in a hidden file

**How it showed.** The review of the third release found it. The file's name began with `.tmp-`, so its owner did not see it, and it outlived `roll erase`.

**Cause.** The slot file was written like any other, under a temporary name.

**Fix.** It is now written under its own name. An import refuses a part of one, since the lists then differ.

**Tests.** `TestTheSlotsAreWrittenToNoHiddenFile`.

**Cost.** A crash leaves a partial file where it left the earlier one. Letters and mail-merge files still use a temporary name, since half a code must not be printed, so the guide says to delete their whole folder.

**On the third release.** `TestTheSlotsAreWrittenToNoHiddenFile` fails at b7a05b1, which writes the slots to a file whose name begins with `.tmp-`.
