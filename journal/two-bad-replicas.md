# Two bad replicas can fork or halt the board

This is open. The brief says that no reader ever sees a fork, and with the default quorum that holds only while at most one replica lies and no other is stale.

**A fork by two liars cannot be removed while both promises of service stand.** Voting must go on with replica E and every mixer down, so the signatures of A, B, C and D must be enough. It must also go on with
C and D down, so those of A, B, E and the mixers must be enough. Let A and B lie, and keep C and D apart from E and the mixers. Each side sees exactly what it would see in its honest case, and so
must sign, and the liars give the sides different logs. No rule of the code can tell these cases apart, so one of the two promises has to go.

`receipt_quorum` 4 gives up the second, and then two liars cannot fork the log (`TestTwoLiarsCannotForkALogWhoseReceiptsNeedFour`). It is not the default, since the brief counts a majority's
receipt as saved, and so expects the board to survive two crashes. Always demanding five witnesses would give up the first, and make the poll depend on the mixers. A fork leaves two signed
checkpoints, which prove it and name the liars to anyone who sees both.

**A liar beside a stale replica has a fix left to try.** The argument above does not cover it, as I first thought, because a replica knows that it has restarted and can wait. Let it sign nothing
until it has heard what all four others have signed, or three others and five witnesses, and from then on only what extends that. Any log that stood has an honest signer or witness among those.
The cost would be that a replica cannot restart while another replica and three mixers are down. It has not been built.

**The halt.** Agreement that survives *f* liars on a network that may delay messages needs 3*f* + 1 parties, which is seven for two. Five replicas could do it only by letting the mixers take part
in the ordering, which is another design. That was not attempted. A halt loses no saved ballot, and the poll stays open meanwhile.

`TestTwoLiarsCannotForkTheLog` searches every division of the honest replicas and witnesses, and is expected to fail.
