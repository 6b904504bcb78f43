# A rolled-back issuer signed on a second branch

On a forked board, three honest issuers signed a slot's claim on one branch. One was then restored from an old key folder while the other two were down, and joined the remaining two on the other branch. The slot got two credentials. The review of the third release found it.

A starting issuer waited a second for the others' checkpoints and went on with none, and it asked one replica. It now waits for the checkpoints of three other issuers, of whom one took part in any credential that it helped to make.
Voting must go on with two issuers down, so the checkpoints of all five replicas will do instead. An issuer that has no checkpoint counts only if all the others answer too.
The issuers' checkpoints now travel sealed, at `POST /head`, since nothing else proves who answers at a public URL.

`TestARolledBackIssuerSignsNothingUntilItHasHeardEnoughOthers` and `TestAnIssuerWithoutAHeadDoesNotVouchForABranch` show it.

The cost: while two issuers and a replica are down, a third issuer that restarts waits for one of them. Until then nobody gets a credential, and the poll stays open.

A tester of the core reported that wait as a bug, since nothing ended it and the status did not explain it. The status now does, and `hustings issuer --accept-risk` ends it
(`TestAnIssuerSaysWhomItWaitsForAndItsOperatorCanEndTheWait`). No rule can end it safely. Take two lying replicas, a first branch that two honest replicas and three issuers hold, and cut all of those off from the one that is rolled back.
It then sees what it would see after a plain restart with two issuers and two replicas down. Asking the mixers would spare the wait only with one replica down, and a time limit would bring the bug back.
So the wait is a known issue, and `TestAThirdIssuerRestartsByItselfWhileTwoAndAReplicaAreDown` is expected to fail.

Two cases cannot be told from an ordinary restart that must go on, and both need a forked board first. In one, the issuers that remember are out of reach and every replica that held the first branch lies, has lost it, or was never shown the liars' signatures on it.
In the other, two of a credential's three issuers are rolled back at once, and the third is out of reach, as is each replica that holds the first branch.
