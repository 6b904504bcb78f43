# A claim that met the close never ended

The judge's first meeting closed a vote while members were casting, on full cores. Three of 320 Go devices were still sending their claims a minute later, and fifteen more in a vote that was made void. They never told their members that they were late.

A device believed `too-late` only from three issuers within one round of requests. Those devices heard two. By then the issuers had freed the round, and answered `busy` for ever.
The page never had this fault, since it gives a claim up as soon as the news proves the close.

The Go device now does the same. A ballot still goes on, because it may have been saved, and the intake nodes keep answering for it.
The other option was to have issuers refuse a freed round's claims as late. That would still leave a device waiting whenever too few of them are up.

`TestAClaimEndsWithItsRoundThoughNoIssuerRefusesIt` hangs without the change.
