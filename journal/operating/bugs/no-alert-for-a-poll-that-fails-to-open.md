# Prometheus raises no alert for a poll that fails to open

This bug was open in the fourth release. The fifth has the metric `hustings_opening_timestamp_seconds` and the alert `PollDoesNotOpen`, with a case in `alerts_test.yml`.

**How it showed.** The review of the third release found that the operator's guide claimed rules for all the troubles that `status --watch` tells of. A later reader of the documents found that this was still false.

**Cause.** `MembersCannotVote` applies only once the poll is open, and no metric gives the opening time.

**Why it is open.** It needs a new metric and rule, and I did not reach it. The guide now says so, and `status --watch` does tell of it. It has no test.
