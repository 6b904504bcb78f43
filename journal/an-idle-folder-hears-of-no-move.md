# An idle folder hears of no move (open)

**Found by** the fixer of claim-front-lost-the-replicas.md, a model. Once every replica has moved, `status` in the officer's folder says that no replica answers.

**Cause.** Only a program that keeps running stores a move, and the folder knows the replicas only by their old URLs.

**Not fixed.** Commands could ask the other nodes for the address book. That changes how every command starts, and was not tried. A `network.json` from a running node mends the folder.

**Test.** `TestAnIdleFolderFindsReplicasThatHaveAllMoved` is expected to fail.
