# A party could aim other nodes' requests at their own networks

Go's HTTP client follows redirects, and repeats a POST after a 307. The client for peers pinned keys only on `https` URLs, so a replica could send its caller to any plain-HTTP address, and the
caller took that answer for the replica's. Several commands asked parties' URLs through the default client in the same way.

Every client that calls a party now refuses redirects, by one function. `verify`, `export` and `mixer erase --published` read from any web server that holds a record, and those often redirect.
At first they followed every redirect, but the review of this fix saw that they read from replicas too. They now follow one only to HTTPS, or within the same plain-HTTP server.

A tester of the fixes found a way round that. `verify` took every address in a mirror's address book, signed or not. It now takes only signed ones, as the second checker does, and plain HTTP only if its user began with that.
`TestAMirrorsAddressBookLeadsOnlyToAddressesThatAreSigned` shows the first rule, and the second has no test.

`TestAPeerCannotSendARequestOnToAnotherServer` and `TestAMirrorCannotSendAReaderToPlainHTTPElsewhere` show it. The review of the third release found it. The cost is that a node's public URL must be the final one, which voters' clients already demanded.

**At the third release (b7a05b1).** `TestAPeerCannotSendARequestOnToAnotherServer`, as the review wrote it, fails there.
