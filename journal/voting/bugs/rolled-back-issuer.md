# A rolled-back issuer signed on a second branch

On a forked board, three honest issuers signed a slot's claim on one branch. One was then restored from an old key folder while the other two were down, and joined the remaining two on the other branch. The slot got two credentials. The review of the third release found it.

A starting issuer waited a second for the others' checkpoints and went on with none, and it asked one replica. It now waits for the checkpoints of three other issuers, of whom one took part in any credential that it helped to make.
Voting must go on with two issuers down, so the checkpoints of all five replicas will do instead. An issuer that has no checkpoint counts only if all the others answer too.
The issuers' checkpoints now travel sealed, at `POST /head`, since nothing else proves who answers at a public URL.

`TestARolledBackIssuerSignsNothingUntilItHasHeardEnoughOthers` and `TestAnIssuerWithoutAHeadDoesNotVouchForABranch` show it.

At first a third issuer that restarted while two issuers and a replica were down waited for one of them. Until then nobody got a credential, and the poll stayed open.
A tester of the core reported that wait as a bug, since nothing ended it and the status did not explain it. The status now does, and `hustings issuer --accept-risk` ends it (`TestAnIssuerSaysWhomItWaitsForAndItsOperatorCanEndTheWait`).

**With one replica down, the witnesses now end the wait.** The issuer goes on once five of the seven mixers show a last checkpoint that the replicas' log extends. A hidden branch that stands with witnesses has three cosigners among those five,
and one that stands without them has three signers among the four replicas that answered. So hiding it still takes three liars of one kind. A witness that disagrees is only not counted, since its checkpoint may never have stood.
`TestAThirdIssuerRestartsByItselfWhileTwoAndAReplicaAreDown` was expected to fail, and passes now that it runs witnesses. `TestARolledBackIssuerWaitsWhileWitnessesHoldAnotherBranch` guards the other side.

**With two replicas down the wait stays, and no rule can end it safely.** Compare two histories.

1. Two issuers and two replicas go down, and a third issuer restarts with its own disk.
2. The other three replicas include two liars. Those two and the two that are now down signed a first branch, which stands without any witness. The two issuers that are now down gave a credential on it, together with the third, whose disk is then rolled back to before the fork.
   The liars never showed that branch to the third replica, the mixers or the other two issuers.

The restarting issuer has the same disk, and gets the same answers from every running party, in both. If it goes on in the first, it does in the second, and the slot can get a second credential.
To have the mixers learn each head before an issuer signs would tell the two apart, but voting is promised to go on with every mixer down. A time limit would bring the bug back.
So the wait is a known issue, and `TestAThirdIssuerRestartsByItselfWhileTwoAndTwoReplicasAreDown` is expected to fail.

Two cases cannot be told from an ordinary restart that must go on, and both need a forked board first. In one, the issuers that remember are out of reach and every replica that held the first branch lies, has lost it, or was never shown the liars' signatures on it.
In the other, two of a credential's three issuers are rolled back at once, and the third is out of reach, as is each replica that holds the first branch.

## Under the strict quorum

A reader of the known bugs, a model, saw that the history above needs two liars and two absent replicas to commit a branch by themselves. The strict quorum does not let them, so a sound board has one log, and even an issuer on an old disk signs nothing new.
A starting issuer now makes do with a quorum of replicas and the witnesses there. The plain quorum keeps the wait. `TestAThirdIssuerRestartsByItselfWhileTwoAndTwoReplicasAreDown` passes, and `TestOnlyTheStrictQuorumLetsAThirdIssuerRestartBesideThreeReplicas` runs both quorums on the real agreement.
[A second reader](../trials/checking-the-issuers-wait.md) checked the argument first. The cost is that this guard now rests on a sound board, on which a replica named in `--without` counts as bad.
