# A move could aim other nodes at their own networks

**How it showed.** A replica moved its public URL to a loopback address and a path of its choice. Another node then sent three requests to a service on its own machine, and published that service's error text on its checklist.

**The cause.** Nobody approves a move, only its form was checked, and the probes dialled whatever it named.

**The fix.** The dialer checks the address that a moved URL resolves to, at each connection. A loopback or private address is refused unless most of the replicas, with the dialling node, are at addresses that local themselves.
A link-local address is always refused. So a federation on one machine or on a private network needs no setting.

**What was rejected.** Judging by the node's own address alone fails where a group's own names resolve to private addresses inside its network. Checking URLs that never moved would stop such a group from reaching its own issuer.
Under HTTPS those cannot be aimed by DNS, since the service would need a certificate for the party's name.

**Tests.** `TestAMoveCannotSendNodesToAServiceOnTheirOwnMachine` and `TestAMoveMayLeadNoNearerThanTheElectionIsHeld`.

**The cost.** After a move, a group's other nodes must reach the moved one at a global address too.

The review of the third release reported it.

**At the third release (b7a05b1).** `TestAMoveCannotSendNodesToAServiceOnTheirOwnMachine`, as the review wrote it, fails there: the service got three requests.
