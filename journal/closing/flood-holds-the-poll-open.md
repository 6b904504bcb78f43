# A flood that keeps members out holds the poll open

This is open. The review of the third release listed it as a limit. Anyone who can overload three of the five issuers, or every intake node, for over a second in each grace period puts off the close for as long as they keep that up.
No ballot is lost, and members can vote in the meantime.

It cannot be fixed by a rule of the replicas. Take two runs: in one a flood overloads the nodes, and in the other a rush of real members does, or the nodes fail. A node that turns a connection away has not read it,
and a ballot names nobody, so the replicas hear the same in both. The promise that members get a whole grace period after an outage keeps the poll open in the second run, so it stays open in the first.

Two bounds were considered. A fixed latest time would let the same flood shut members out, which is worse. Letting short stretches of service add up to a grace period would make the attacker flood all the time,
but it would take from a member who meets a real outage the unbroken period that they were promised.

So a person decides. The status says that the poll is held for an outage and names the nodes, and [the officer's end](../../docs/runbook.md#the-poll-does-not-close) closes it after one grace period of the board's service in all.
That is on the record, and needs no issuer or intake node. A flood that cuts the replicas from one another still stops the board itself.

`TestAFloodDoesNotHoldThePollOpen` gives the timetable what the replicas would hear in such a flood, and is expected to fail.

Since [test votes close the poll](test-votes-close-the-poll.md), such a flood lets newcomers in for at most `max_delay`. It still puts off the count.
