# An idle folder heard of no move

**Found by** the fixer of claim-front-lost-the-replicas.md, a model. Once every replica had moved, `status` in the officer's folder said that no replica answers.

**Cause.** Only a program that keeps running stored a move, and the folder knew the replicas only by their old URLs.

**Fix.** When no replica answers, a command reads the public address book of each issuer, which follows every move. That book has the replicas' signed URLs, but neither dates nor peer addresses, so it only says whom to ask. The command then gets the whole book from those replicas, as a restore does. If the issuers have all moved too, the folder knows no running machine, and needs a new `network.json`.

**Rejected.** Letting issuers hand out the whole book would send a party's proof to an issuer's public URL. A separate front may stand there, and could replay the proof to learn the peer addresses.

**Test.** `TestAnIdleFolderFindsReplicasThatHaveAllMoved` was an expected failure, and now tries `status`, `checklist` and an officer's command.
