# A candidate with the quota was called sure of a seat

**Who found it.** A model that used the pages as an officer would, and a tester of the counting rules, also a model.

**How it showed.** Under a limit such a candidate lost. The page also never said who had a tag, or who won by it.

**The cause.** The sentence was written before there were limits.

**The fix.** The declaration and the page qualify it under limits, and for ERS97's ties. The page names each group, and who won or lost by the limits. Its new sentences are model-translated.

**Test.** `web/board/story.test.ts`. It was seen to fail without the fix.
