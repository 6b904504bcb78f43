# The notice of a cancelled paper was spent on a lost letter

A tester of the registrar's fixes, a model, found this.

**How it showed.** The one letter that told a member to vote again was lost or misaddressed, and its replacement said nothing. A slow mail from before the cancellation also counted as the notice. Release 5.0.0 had neither fault.

**Cause.** The notice was tied to one version of the code, and to the next outcome of any mail or file.

**The fix.** Later codes say that an earlier paper may not count, until a new envelope has come. They cannot say that it will not, since the paper that went with the first notice still counts. An outcome carries the notice only if a mail or file was begun after the cancellation.

**Test.** `TestANoticeOutlivesALostLetter` and `TestAMailFromBeforeACancellationIsNoNotice`.
