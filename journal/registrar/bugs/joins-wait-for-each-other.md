# Two registrars with the same list waited for each other

A tester of the registrar's fixes, a model, found this.

**How it showed.** A name was corrected while the first registrar's `join` waited. Neither registrar's run then ended.

**Cause.** The first sent a slot file with the new name, under the digest of the old one. The second discarded it, and no other was sent.

**The fix.** The first checks the file's digest as it writes it, and shows its roll afresh if that has changed. This costs one more reading of each file that it sends on request. That alone was not enough: the second then asked for `--differ`, since it compared the name on its list, and not the corrected one that it keeps. It now compares the latter.

**Test.** `TestANameIsCorrectedWhileTheFirstRegistrarWaits`.
