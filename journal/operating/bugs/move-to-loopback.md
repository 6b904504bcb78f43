# A party that moves could name a loopback address

Found by a tester of the operator's tools, a model, who gave a replica `--peer 127.0.0.1:P --public https://127.0.0.1:Q`, an easy slip for the flags that say where to listen. Every node took the move, and then connected to its own machine. So did `status`, `verify` and `results`. That breaks D69. No vote is lost, and the connections fail in the TLS handshake.

**Cause.** Only the nodes' dialer for public URLs checked an address's scope. `checkMove`, `Identity.Dial` and the commands' clients did not.

**Fix.** The mover and every node now refuse a move whose address is written as a loopback, private or reserved one, and the message names the flag that was meant. A host name is judged each time that it is dialled, by nodes and commands alike.
Each address is compared with the other parties' of its own kind, since an election may have public URLs on the internet and peer addresses on a private network.

**What was not taken.** Looking names up when a move is heard would let nodes with different resolvers keep different books, and a name can change afterwards. Doubting the peer address of every party that has signed a move would cut off a restored node whose approved name leads to a private network.
So the book notes which peer addresses have a new name, which made its version 4.

**Limits.** In an election whose addresses are all names, a party cannot move to a private IP address, and must give a name. Members' devices do not judge where a name leads, but they need a valid certificate there.

**Tests.** `TestAMoveToLoopbackIsRefused`, `TestOnlyAPeersNewNameIsDoubted`, `TestANewNameThatLeadsToThisMachineIsNotDialled` and `TestAGuardJudgesOnlyListedHostsThatNobodyHasApproved`.
