# The night watch missed a node that runs and cannot work

**Found by** a tester of the operator's tools, a model, with an issuer that could not write. The same tester read that dead fronts were ignored.

**Cause.** The checklist called an unhealthy node "preparing", and dropped what it heard at a peer address, which is a mixer's only one.

**Fix.** From the approval on, a row says `unwell` if either address fails its health check, and the watch and the metric for Prometheus count that as down. A front that does not answer has an alert of its own. A certificate that is about to expire no longer hides that its node is down.

**Tests.** `TestTheWatchTellsOfANodeThatRunsAndCannotWork` and `TestTheWatchTellsOfADeadFront`, which failed before.
