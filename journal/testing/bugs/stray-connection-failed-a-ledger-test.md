# `TestUpgrade` failed once, on a connection from "member 22"

**Found by** a full run of the tests, under the race detector.

**Likely cause.** The ledger's test cluster takes a connection's first byte for a member's number, and 22 begins a TLS handshake. So another package's node had dialled a port that its own peer once had. It was not reproduced.

**Change.** The test's listener drops such a connection.
