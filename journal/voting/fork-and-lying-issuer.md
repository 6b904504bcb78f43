# A forked board and one lying issuer give a slot two credentials

This is open. It needs a [fork of the board](../board/two-bad-replicas.md) as well as the issuer.

It cannot be fixed with five issuers of whom any three must be enough. Let issuers A and B follow one branch, D and E the other, and keep the two pairs apart. To each pair that looks like two issuers being down, so it must sign with C.
C lies, and signs on both. No message between the honest issuers can help, since none arrives. The two sets of three share only the liar.

Six issuers with a threshold of four close it, and so does `receipt_quorum` 4, which stops two liars from forking. Only one branch can be counted, and the second credential's ballot passes there only in the room that an [unused claim](unused-claims.md) leaves.

`TestAForkAndOneLyingIssuerGiveNoSecondCredential` shows it with real issuers, and is expected to fail.

The review of the third release reported it.
