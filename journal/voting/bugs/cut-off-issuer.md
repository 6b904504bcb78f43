# An issuer that was cut off said that nothing was new

The page asks issuers for withdrawals, corrections and extensions, so that one replica cannot hide them. An issuer answered from the log that it had read, however long ago that was. So an honest one that was cut off backed up a lying replica.

Before it answers, an issuer now reads the log as far as a majority of the replicas had it within the last second, and otherwise says `busy`. Hearing any one replica within 2 s was the first idea, but that one may be the liar, or be cut off too.

`TestAnIssuerThatIsCutOffDoesNotSayThatNothingIsNew` shows it. The cost is three small requests a second from each issuer while members come, and one round trip more for the member who sets them off.
