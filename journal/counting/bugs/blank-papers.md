# "Blank in every contest" counted papers, and not ballots

The review of the third release found it. With several boxes, the declaration said "Blank in every contest: 2" though no member's ballot was blank. Nobody can tell which papers came from one ballot, so the figure counts papers that
are blank within their own box. The declaration now says so, and so does the second checker's summary. `verify` and the board page already did.

The federation's test in `cmd/hustings/federation_linux_test.go` reads the new line from a real declaration. The fix costs nothing.

**On the third release.** `TestAFederationsElection` of b7a05b1, with only the new line added to what it expects, fails there on that line.
