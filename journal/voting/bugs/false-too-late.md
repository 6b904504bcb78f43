# Two intake nodes could say that an open poll had closed

**How it showed.** With two of three intake nodes answering `too-late`, 11 or 12 of 20 members were told that the poll had closed, and the page erased their confirmed ballot.
The honest third node was never asked.

**The cause.** Both clients believed any refusal from a majority of intake nodes, as soon as they had it. Yet the design promises that one honest intake node is enough.

**The fix.** A round now goes to every node before any refusal without proof is believed. `too-late` also needs the receipt for the close from a replica, or for a claim that of the last call.
Any other refusal of a ballot must come from every intake node.

**A wrong guess.** Asking every node first seemed enough for the other refusals. It is not: the honest node may answer `busy` once, in a rush, and the two liars then win that round.

**Tests.** `TestIntakeNodesCannotSayThatAnOpenPollHasClosed`, `TestIssuersCannotSayThatAnOpenPollHasClosed`, `TestNoRefusalOfABallotIsBelievedWhileOneIntakeNodeMayServeIt`,
and "a refusal without proof…" in `web/client/liars.test.ts`.

**The cost.** A true refusal takes a request to every node, up to 3 s more if one is silent, and for `too-late` one request to a replica. While an intake node is down,
a ballot that is refused as `excess` or `too-early` is tried again instead of being reported.

The review of the third release reported it.
