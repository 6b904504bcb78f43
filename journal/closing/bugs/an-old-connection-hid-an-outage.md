# An old connection hid an outage

**Who found it.** A tester of whole elections and a tester of the operator's tools, both models.

**How it showed.** The last intake node's certificate expired, or was renewed without its name. No device could connect, `/can-vote` said `ok`, and the poll closed.

**Cause.** A replica asked every 400 ms on one connection, which therefore never ended. Certificates, firewalls and balancers act only on new ones.

**Fix.** The replica makes a new connection every 2 s in the background, and moves to it. A node that takes none counts as down, unless it says on the old one that it is overloaded.

**Test.** `TestAnOldConnectionDoesNotHideThatNoNewOneIsTaken`.

**Cost.** Each issuer and intake node does two or three more handshakes a second.

A tester of this fix, a model, found that I had made the same mistake in the new looks at the page's hosts and at sign-in. Each look now takes a new connection, and `TestEachLookAtAPageTakesANewConnection` failed without that.
