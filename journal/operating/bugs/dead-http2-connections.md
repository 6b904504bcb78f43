# One silent connection stopped sign-in for 16 minutes

**Found by** a tester of the connectors, a model, twice: between the registrar and the portal, and between the registrar and its code page.

**Cause.** Go's HTTP/2 client keeps its one connection when a request times out, and by default never pings it.

**Fix.** `remote.NewTransport` pings after 5 s of silence, and gives the connection up 10 s later. The portal's pool also drops connections that have been idle for 2 s, since over HTTP/1.1 each dead one would spend a member's grant.

**Every other client.** `remote.Direct`, `remote.Mirrored` and `voter.NewHTTPClient` had the same fault, and use that transport now. The nodes' public and tunnel clients already pinged. The peer, set-up and audit clients speak HTTP/1.1, which closes a connection when its request times out. The checklist's probes connect afresh. The ACME client is left alone: it tries every 15 minutes, and its idle connections close after 90 s.

**Test.** `TestAClientLeavesASilentConnection`, which failed without the pings.
