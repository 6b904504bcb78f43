# The public status gave away peer addresses

**Who found it.** A tester of whole elections, a model.

**How it showed.** While a replica or mixer was down, anyone's `GET /status` had its peer address among the troubles.

**Cause.** A trouble kept the text of the failed connection's error, which names the address.

**Fix.** The status now says only that the connection failed. The node's own log keeps the whole error.

**Test.** `TestAPartysTroubleNamesNoAddress`.
