# Newcomers in a backlog get no word

This is open, and `TestEveryNewcomerInABacklogGetsAnAnswer` is expected to fail.

**Who found it.** The model that [bounded a crowd's cost](../a-crowd-at-bounded-cost.md) recorded it.

**How it shows.** While a crowd stands, a member's browser may wait for the page, and show nothing. Those who wait there get in by chance, and not in order.
If such a crowd outlasts the deadline, the poll stays open for all of the time that a crowd may have, to newcomers too.

**Cause.** A front that is short of processor time greets only as many as it can serve, and the kernel ignores the rest. Any message needs a handshake first.

**What was tried.** Fronts that greet everyone whom their processors can take ran `backlog-cut-small` once. The slowest 10 s served 54% of a limit of 397, and the backlog took 164 s to drain. With the gate as it is, that was 93% of 498, and 63 s. So the change was not kept.

**A second try** [failed too](../trials/backlogs-on-reserved-cores.md). A short page that says to wait costs a handshake of about 0.4 ms for each try. The judge's members try a link every 12 s, so 25,000 of them would take 0.8 of the nodes' three cores.
At ten times the limit, one handshake for each newcomer would take 4 ms for each voter served, where the issuers now spend about 2.5 ms in all.

A page that is [hosted elsewhere](../../../docs/hosting.md) does not pass this gate.
