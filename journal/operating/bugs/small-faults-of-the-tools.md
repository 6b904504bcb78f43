# Small faults of the commands and the shipped settings

Testers of the clients and of the operator's tools, all models, left these as leads.

| what showed | cause and fix | test |
| --- | --- | --- |
| nginx answered 404 for a page's folder that was typed without its last slash. | `try_files` turns off nginx's own redirect. The settings now redirect. | `web/test/hosting.test.ts` |
| A HEAD request could end a sign-in, and missed the limit for one source. | Go's routes take HEAD for GET, and the proxies name a source only for GET. The page takes only GET there. | `TestOnlyAGetEndsASignIn` |
| `service` installed nothing and exited 0 where the only node had moved. | It now says that. | `TestAFolderWhoseOnlyNodeHasMovedSaysSo` |
| A repeated `officer amend --add 1` told the officer to ask the registrars why they disagreed. | It now gives the size of the roll, and says that an earlier run may have made the change. It still exits 1, since it cannot tell that from a second change which the registrars have yet to make. | `changeRoll` in `federation_linux_test.go` |
| `vote --claim-only --recovery-code` said "You have NOT voted yet" to a member who had. | It now speaks only of this device. To ask for the ballot just after naming the slot would let the servers match the two. | `vote_test.go` |
| `chair direct` and `officer correct` failed at once in a short outage, despite `--wait`. | Their first reading of the board was tried once. | `TestAChangeWaitsForTheBoard` |
| `quorum = "1 1/20"` was read as 11/20. | Every space was dropped. One between digits now stays, unless it parts thousands. | `TestAQuorumIsReadAsItWasMeant` |
| On the officer's page, an edit that waited behind a removal reached the next candidate. | Edits name fields by position. One that was made on an earlier layout is now refused. | `web/test/officer.test.ts` |

These leads were read, and led to no change.

- **`officer end` with a wrong clock.** Replicas refuse the entry before the closing time by their own clocks.
- **A failed ACME order is tried again on a handshake, once a minute.** An authority that limits failures allows another try within about the 15 minutes that the node itself would wait. Stopping those tries would only put off recovery after a name is mended.
- **A `restore` beside its own running node** leaves its signed take-over. That is what the operator asked for, and the same command finishes it.
- **`service` beside an issuer or intake node that runs by its own command.** The unit cannot get its port, and the command fails and points to its log.
- **`check` needs an intake node.** A replica also sees claims, so it must not be asked. The operator's guide says to leave intake nodes running.
- **With two or three hosts, the check link's host is also a spare link's.** There is no further host to name. The voter's guide now says what to do, and likewise for signing in from a page on disk.
- **A stalled Cast is sent when the link is next opened,** even if the member has since posted a paper. The page promises that, and the member still has one vote.
