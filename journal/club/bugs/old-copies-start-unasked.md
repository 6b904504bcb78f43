# Three kinds of old copy started a club unasked

Found by a tester of the operator's tools, a model.

**How it showed.** The folder that `club move` left on a stick, a copy of a container's volume, and a backup from before an upgrade each started on a new machine, and declared the wrong winner with no word of a loss.

**Cause.** The first and the last needed no anchor. The second took its anchor along, since the image's home folder is its volume.

**Fix.** A moved or unmarked folder asks whether it is the latest. A yes is noted for the declaration, and the club replaces its keys as a copy would, so in version 6 a wrong answer gives nobody two votes. A no leads to `--accept-risk`. Calling every move a risk would have put a false warning on honest declarations.

An anchor now holds the time at which its own folder was made, which no copy of the files keeps. An anchor in the default place that has been copied counts as none. That also covers a backup of a home folder, which a second volume in the image would not. An inode's number would not do, since file systems reuse them. It works only on Linux, and only once this release has written the anchor. A snapshot of the disk still shows nothing.

**Test.** `TestNoOldCopyStartsUnasked`.
