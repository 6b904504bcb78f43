# A party that moves can name a loopback address

**Open.** Found by a tester of the operator's tools, a model, who gave a replica `--peer 127.0.0.1:P --public https://127.0.0.1:Q`, an easy slip for the flags that say where to listen. Every node took the move, and then connected to its own machine. So did `status`, `verify` and `results`. That breaks D69. No vote is lost, and the connections fail in the TLS handshake.

**Cause.** Only the nodes' dialer for public URLs checks an address's scope. `checkMove`, `Identity.Dial` and the commands' clients do not.

**Why it is not fixed yet.** No fix was tried. The dialer's rule cannot simply be copied: an election may have public URLs on the internet and peer addresses on a private network, and that rule would then cut off a replica that had moved. Peer addresses must be compared with peer addresses.

**Test.** `TestAMoveToLoopbackIsRefused` is expected to fail.
