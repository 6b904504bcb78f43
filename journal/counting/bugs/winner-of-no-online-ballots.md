# No online ballots were said to elect someone

**Who found it.** A tester, a model, gave it as a lead. A unit test then showed it.

**How it showed.** With paper ballots only, `verify` said that "the online ballots alone would have elected" a named candidate, or that paper ballots did not decide the contest.

**The cause.** The count without the papers fills its seats by lot if it has no ballots, and the sentence reported that as a preference.

**The fix.** The declaration and both checkers now say that the count rests on paper ballots alone. The result's fields are signed, so they stay as they were.

**The test.** `TestNoOutcomeIsCreditedToOnlineBallotsIfThereAreNone`.
