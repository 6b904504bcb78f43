# A party could aim other nodes' requests at their own networks

Go's HTTP client follows redirects, and repeats a POST after a 307. The client for peers pinned keys only on `https` URLs, so a replica could send its caller to any plain-HTTP address, and the
caller took that answer for the replica's. Several commands asked parties' URLs through the default client in the same way.

Every client that calls a party now refuses redirects, by one function. `verify`, `export` and `mixer erase --published` still follow them, since their URL may be any web server that holds
a record, they only read, and they check what they read against its hash.

`TestAPeerCannotSendARequestOnToAnotherServer` shows it. The cost is that a node's public URL must be the final one, which voters' clients already demanded.
