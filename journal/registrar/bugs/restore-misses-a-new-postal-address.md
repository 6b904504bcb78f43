# A restore missed a new postal address

A tester of the registrar's fixes, a model, found this.

**How it showed.** A registrar was restored with a list in which a member had moved. Nothing was asked, and the letter at the old address could vote.

**Cause.** The slots' marks hold a postal address only for a member who has no email address.

**The fix.** The slot file beside the backup has further marks for members who have both. A file that an earlier release wrote lacks them until the registrar next publishes.

**Test.** `TestARebuiltBookDoubtsANewPostalAddress`.
