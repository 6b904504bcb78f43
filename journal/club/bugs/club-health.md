# A club closed its poll while its issuer signed nothing

An issuer that could not store its checkpoint held every claim. `/can-vote` still said `ok`, the poll closed, and the result came out with a member waiting.

The club had replaced the replica's probe of each node with one of the shared public URL, which reaches only the replica's own `/healthz`. It now also asks the node that is meant, within the
process, the same question that `/working` answers. Reading the node's `Health` field directly, as first proposed, races with the role that sets it, so a node counts as not working until it serves.

`TestAClubDoesNotCloseWhileItsIssuerSignsNothing` shows it with a real club. The fix costs nothing.

The review of the third release reported it.
