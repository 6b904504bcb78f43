# A mailing to everyone again started from the top each time

**How it showed.** With `--limit` or a daily quota, each run of `roll send --again` mailed the same first members.

**Cause.** Nothing recorded that such a mailing had begun.

**Fix.** Its beginning is now an event. A later run takes only the members whom nothing has reached since, and begins anew once none is left. Taking the longest unmailed first would have reached everyone too, but would never have ended under a quota.

**Tests.** `TestAMailingToEveryoneAgainGoesOnWhereItStopped` and `TestAMailingToEveryoneAgainEndsAndCanBeRepeated`.

**Cost.** A member whose mail is deferred for ever keeps the next such mailing from beginning, until they get a letter.
