# A restore voided a posted paper, and nobody was told

A tester of the club's fixes, a model, found this.

**How it showed.** A member got a new letter after the copy, and voted by post. The restore voided its return code. Yet `roll reissue` said that the paper still counted, and the next letter did not mention it.

**Cause.** The fix that salts later codes also salts their return codes, and no text knew of that.

**The fix.** After a copy, a letter with a salted code says that an earlier paper may not count, and `roll reissue` says which. A plain move also adds a salt, but loses nothing, so its letters do not say so. The paper stays void, since the copy cannot know whose it was, or whether it was cancelled.

**Test.** `TestAClubsCopyDoubtsWhereItsLettersWent`. `TestAPaperFromAfterTheCopyCounts` shows what is still open.
