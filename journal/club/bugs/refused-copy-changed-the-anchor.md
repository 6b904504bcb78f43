# A copy that was refused after the result still changed the anchor

**Found by** a tester of the fixes for restored clubs, a model. The whole folder then needed `--accept-risk`, and declared a loss that had not happened.

**Cause.** The risk was noted, and the anchor taken back, before the check for a result.

**Fix and test.** The check comes first. A new step of `TestACopyDecryptsNoSecondList` failed before.
