# A board whose replicas shared URLs with issuers never resumed

**Found by** a tester of the core, a model. Each group had its replica and issuer behind one URL. Voting worked until all replicas restarted, and then nobody could vote.

**Cause.** The set-up allowed that layout, in the belief that the two roles' paths differ. Both serve `/checkpoint`, so a starting replica that asked an issuer reached another starting replica.

**Fix.** Outside a club, the officer's commands refuse such cards, and a party refuses to move to another role's URL. The record's rules stay, so that older elections still open. In those, the issuers can move.

**Tests.** A case in the officer's test of bad cards, and `TestAReplicaCannotMoveToAnIssuersURL`.
