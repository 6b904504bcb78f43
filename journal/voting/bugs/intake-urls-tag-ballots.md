# A group's own URLs tied each ballot to its member

**How it showed.** A group with an issuer and an intake node signed a new pair of URLs between one voter and the next, and posted them to an honest replica as moves. Each voter's
claim and ballot then came under one tag, and the group tied 10 of 10 ballots to their slots. A host could do the same by serving each voter another address book.

**Cause.** An address book needed only each party's own signature, and a party could sign any number of URLs. An intake node could also share an origin with an issuer, and so a connection.

**Fix.** Version 4 of the manifest has `intake_addresses`. One function, `Manifest.CheckURL`, judges the officer's cards, every address book and every move: an intake node has the
manifest's URL, and no other server has its host. Every URL must be plain, since a browser reads `https://Cast.example`, `https://%63ast.example` and `https://3221225985` as other
spellings of a host, and a comparison of texts would miss them.

Two cases share a machine on purpose. A local cluster has no names, so for an IP address or `localhost` the port tells hosts apart, as it does in a browser's pool of connections.
A club has one URL for everything, so an election with one replica, issuer, intake node and mixer may share it. Its one machine holds every key anyway. The prototype exempted every
election with one replica from the whole rule. Here a club's URL is fixed too, and two mixers are enough to end the exemption.

**Tests.** `TestAHostCannotGiveEachVoterAnIntakeAddressOfTheirOwn` and `TestHonestReplicasDoNotHandOutAGroupsTags`. Both checkers read the manifests and books of `vectors/v4/log.json`.

**Cost.** An intake node moves only by DNS, needs a host name of its own, and a mistake in its URL needs a new manifest. All IPv6 addresses count as one machine. The first version refused them, which broke a rehearsal on such addresses.
A poll of an earlier version keeps the fault, since its manifest cannot change. Different names do not stop a browser from sharing one HTTP/2 connection between two names with one
certificate and one address, so the page must still keep the two requests apart itself.

The review of the third release reported it.
