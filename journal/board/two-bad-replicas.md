# Two bad replicas can fork or halt the board

This is open. The brief says that no reader ever sees a fork, and with the default quorum that holds only while at most one replica lies and no other is stale.

**A fork by two liars cannot be removed while both promises of service stand.** Voting must go on with replica E and every mixer down, so the signatures of A, B, C and D must be enough. It must also go on with
C and D down, so those of A, B, E and the mixers must be enough. Let A and B lie, and keep C and D apart from E and the mixers. Each side sees exactly what it would see in its honest case, and so
must sign, and the liars give the sides different logs. No rule of the code can tell these cases apart, so one of the two promises has to go.

`receipt_quorum` 4 gives up the second, and then two liars cannot fork the log (`TestTwoLiarsCannotForkALogWhoseReceiptsNeedFour`). It is not the default, since the brief counts a majority's
receipt as saved, and so expects the board to survive two crashes. Always demanding five witnesses would give up the first, and make the poll depend on the mixers. A fork leaves two signed
checkpoints, which prove it and name the liars to anyone who sees both.

**A liar beside a stale replica.** The argument above does not cover it, because a replica knows that it has restarted and can wait. The fix that this page first proposed was to let it sign nothing until it has heard what the others
and the witnesses have signed, and from then on only what extends that. That does not work, since the danger is the replica's own forgotten signature, which the liar keeps. Let the replica sign a branch that one honest peer holds and has not applied yet.
It is then rolled back. It may ask everybody, and nobody has signed that branch. It signs another with the liar and the remaining two, which stands. The liar then lets the first peer apply and sign the old branch, and gives it to the witnesses.
`TestWitnessedALiarBesideAStaleReplicaCannotForkTheLog` does just that, and is expected to fail.

A stronger rule would work for one restart: sign nothing until a checkpoint stands without this replica's signature, and covers an entry made since its start. But no replica can tell a stale start from any other, so the rule holds at every start.
After a power cut no replica could then sign first. Sparing a restart of three or more, or letting the witnesses vouch for it, brings the fork back, since a log that four replicas signed need not have reached any witness, and its other two honest signers
may be the one that is absent and the one that is passed over. Waiting for all five would let one liar halt every restart by silence. So the choice is between this fork, which needs two bad replicas, and a halt that needs one. Nothing was changed.

**The halt.** Agreement that survives *f* liars on a network that may delay messages needs 3*f* + 1 parties, which is seven for two. Five replicas could do it only by letting the mixers take part
in the ordering, which is another design. That was not attempted. A halt loses no saved ballot, and the poll stays open meanwhile.

`TestTwoLiarsCannotForkTheLog` searches every division of the honest replicas and witnesses, and is expected to fail.

The review of the third release reported it.
