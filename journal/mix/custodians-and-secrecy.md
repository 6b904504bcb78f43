# Custodians weaken "one honest mixer"

This holds only in an election that names custodians, as the template [now does](choosing-custodians.md). With seven mixers and three custodians, five mixers and two custodians together hold the other mixers' keys, and can open the unmixed ballots.

It cannot be fixed while custodians do their job. They exist so that the count can finish without some mixer M. So the others can work out M's part of a decryption, from nothing but their own
secrets and a record. They can make up a record offline, in which M is lost and their own shuffles changed nothing, and decrypt that. M is absent in both cases, so it cannot object. Any design in which a count survives
the loss of a mixer has a group without that mixer that can decrypt. All that is left to choose is how large the group must be, and that it spans both mixers and custodians.

So an election chooses between the two risks. Without custodians the brief's promise holds as written, and one lost mixer means no result. The blind credential still keeps a ballot apart from its member in either case.

`TestWhoCanRebuildAMixersKey` rebuilds an honest mixer's key from the shares, and fails to with one holder fewer.

The review of the third release reported it.
