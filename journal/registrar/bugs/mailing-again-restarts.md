# A mailing to everyone again started from the top each time

**How it showed.** The review of the third release found it. With `--limit` or a daily quota, each run of `roll send --again` mailed the same first members.

**Cause.** Nothing recorded that such a mailing had begun.

**Fix.** Its beginning is now an event. A later run takes only the members whom nothing has reached since, and begins anew once none is left. Taking the longest unmailed first would have reached everyone too, but would never have ended under a quota.

**Tests.** `TestAMailingToEveryoneAgainGoesOnWhereItStopped` and `TestAMailingToEveryoneAgainEndsAndCanBeRepeated`.

**Cost.** One event for each such mailing. At first a member whose mail was deferred for ever kept the next one from beginning, which has [its own entry](full-mailbox.md).

**On the third release.** `TestAMailingToEveryoneAgainGoesOnWhereItStopped` fails at b7a05b1, where three days' mail goes to the same two members.
