# The service collapsed after a long outage

After 60 s without a quorum, the judge's `backlog-long` served almost nobody, and never recovered. With the nodes on two cores, their cores were full 10 s into the outage with 1,300 devices waiting.
Their limit was 100 a second. In the three minutes after the repair the backlog grew from 7,000 to 23,000, and in the end they served nobody.

Three things fed one another.

- Each device asked all five issuers every 2 to 4 s, for ever, so the load grew with the crowd.
- An issuer took up to 8,192 claims and held each for 8 s. So it had a copy of nearly every waiting claim, and after the repair it signed for requests whose time had run out. Only a seventh of the issuers' time went on signing at all.
- Issuers asked one another for shares, and replicas probed them, over HTTP/1.1. Each request that overlapped another or timed out needed a new connection, which had to compete with the crowd's.

Now the gap between a device's rounds grows with its wait, up to a minute (`internal/util/hedge/schedule.go`, which the page repeats). A node that is behind takes only what it has lately finished in 2 s.
Before it comes to that, it keeps new connections from their handshake, since a refusal after the handshake costs many times more. Nodes keep one HTTP/2 connection to one another, and an issuer's is never dropped.

`TestANodeUnderACrowdTakesOnlyWhatItCanFinish`, `TestADeviceAsksEverLessOftenAndIsBackInTime`, `TestAFullRoleHoldsHandshakesButNotOpenConnections`, `TestAProbeThatIsGivenUpCostsNoConnection` and
`TestAPartysLatestConnectionOutlastsACrowd` show the parts. The judge's `backlog` set shows the whole.

The cost: a device that has waited for a minute, even through a fault of its own network, may wait another before it tries again. The close must wait for it too ([late members](members-refused-as-late.md)).
A board that takes more than 1.5 s over every entry now gets fewer of them, where it used to get several copies of each.

A `Retry-After` that grows with the queue was the first idea. But the cheapest refusal is a connection that is closed unread, which carries no header, and a lying node could send members away until after the close.
Asking one issuer in each round was the second. Past two dead issuers that takes three gaps, so for the same wait at the close it saves less than a third of the requests.

Devices must not wait for `/can-vote` before they claim. It fails while nodes are overloaded, so the crowd would be served in bursts. `/can-cast` is for them.
