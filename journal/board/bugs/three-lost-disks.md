# The board forked after three replicas lost their data

**How it showed.** All five replicas went on from the shorter log, though every mixer held the longer one. One run lost 363 of 568 ballots that had receipts, and the true disks were then set aside. The review of the third release and the judge's `three-lost` found it.

**Cause.** Five replicas whose logs agreed asked nobody else. A replica also gave up its log for any standing checkpoint that contradicted it, even if part of its own log stood.

**Fix.** If three or more have restarted, they wait with no time limit for five witnesses and three issuers, or for the operators' `--accept-risk`. They do not go on from a log that any of those has outgrown, and the status says why.
The review's prototype waited only 0.5 s, so mixers that started later gave the same fork. A replica now gives up its log only for a branch that is shown to keep all that stands in it. Otherwise it keeps the log and reports a fork.

**Three rolled back, the mixers down, and a fourth holder switched off.** The issuers have read that checkpoint, so the board stops there too. If they have lost it as well, every running party is in a state that a run without those
ballots also reaches, so none can tell. The holder then reports the fork when it returns.

**An empty log** needs nobody's word, since the first start of all comes before the mixers'. A tester of the core started five empty replicas before the mixers. They stayed healthy on the empty log after seeing the longer heads, and kept out the true disk.
A replica whose log stays short of a standing checkpoint now counts as stalled. That leads to an exchange, which takes up the true disk or stops the replica. A log in the set-up also waits only for those who answer.

**Tests.** `TestFiveReplicasDoNotGoOnFromALogThatTheWitnessesHaveOutgrown`, `TestFourReplicasDoNotGoOnFromALogThatTheIssuersHaveOutgrown`, and those in the simulation's `vouch_test.go`, which have a lying witness and a lying issuer.

**Cost.** After a power cut the poll stays down until five mixers and three issuers run, where five replicas used to be enough. That holds for a club's lone replica and its mixer too.
