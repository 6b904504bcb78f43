# All the servers together can match ballots to members by time

This is open. The issuers can serve one slot, and no other until a ballot has come. That ballot is then that slot's, whatever random wait the device makes. They need no network address. The mix still hides the vote while one mixer is honest.

It cannot be fixed while a member may claim and cast in one visit, and the servers choose whom to serve. A device could wait until the log shows many other claims, but colluding servers can make those themselves,
and in a quiet poll an honest member would wait for hours with a ballot unsent.

The argument does not cover an election in two periods, in which all claims end before any ballot is taken. Servers could then single a member out only by refusing all the others, which everyone would notice.
That would make every member come twice, and would stretch the time in which a [lost secret](lost-secret.md) is a lost vote from seconds to days. A member who wants it can claim early, once others have, and cast on a later day from another network.

`TestAllTheServersTogetherCannotMatchBallotsByTime` shows it on a running cluster, and is expected to fail.

The review of the third release reported it.
