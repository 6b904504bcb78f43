# The published page left out those who voted and then left

**Who found it.** A tester of an officer's whole journey, a model.

**How it showed.** `results --export --voted-then-left` stated their number in the report, and not on the record's index page.

**The cause.** The export did not copy that field.

**The fix.** It does.

**Test.** `TestThePublishedPageTellsOfThoseWhoVotedAndLeft`.
