# A standing club

## The problem

A club held one election for each installation, from a terminal. Federations had a desk, a standing member list and meetings. Building those again for clubs would have doubled them, so a club became a charter of one group. But a called election relies on other groups for its log, its record and its rounds, and a club has none.

## Choices

**The journal is at the replica.** Running all four nodes in one process, as a single election's club does, would have reused more. But a meeting starts a replica for each round, and only a wrapper around the replica covers those too. Each log has a journal of its own. Its locator lies in the journal of the call's secrets, so it is erased with them.

**A stale folder is deleted whole.** The mixer votes on the log, and may have voted for entries that the journal never took. So a replica that finds its folder behind or forked only says so. The server stops the call's processes, deletes the data of both, and starts them again. Rebuilding at every start would be simpler, but reads the whole journal each time.

**Records are kept apart from logs.** A log's journal has no signed checkpoint, so it gives a record only through a running replica, and a void round's replica would also need its mixer. A finished record, or a filed round, is therefore stored as a folder.

**One key.** The group's key is also the secretary's, so one folder and one backup serve for both. The machine holds every key in any case.

**A second start.** Each start of any group's server is a fact in its journal, which stops an earlier one. A server does not start while another answers at its URL, so two copies that a service manager keeps restarting settle on the one that members reach.

**A journal that goes back.** The replica notes its journal's position in the backup, and takes receipts for ballots that it lacks. Either proof calls that election off in public, and the club's other elections go on. There is no going on by the operator's word. After the result nothing takes such a receipt, so only the member's own check shows the loss.

**The desk's people are in the journal,** since an old copy of the folder would otherwise bring a revoked link back. They are copied within a second of a change, and not before it is confirmed. Drafts are lost with the machine.

## A trial

Sixty members voted while the server or one of its processes was killed, the journal's share went away, and the club was started from copies that had been taken while it ran, or from nothing. After the stop it lost its folder once more. In both runs every receipt was in the record, each member counted once, and each got one mail.

## Why the single election's club remains

The plan was to delete it. It has paper ballots, sign-in, reminders and held results, which no call can have yet, and it opens the folders of six releases. The same holds for `hustings join`, with its custodians, fronts and mixers on machines of their own. The three ways share the log's journal, the invitations and the steps of each party. Little else in them is the same work done twice. One comparison of the fingerprint for both kinds of joining saved no lines, and one host for the officer and the secretary would have added some.

Fixed units in place of `hustings service` would remove about 700 lines. But `--service` is in the guides of the sixth release, and moves a key without leaving a copy, which a unit cannot do.
