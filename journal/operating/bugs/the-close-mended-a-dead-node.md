# The watch said that a dead intake node had recovered

**Found by** a reader of the code, a model.

**Cause.** At the close, the rows of issuers and intake nodes lose their troubles.

**Fix.** The alert ends by saying that the node is no longer watched. A first fix told of no end at all, which would have left it open at a pager, and `TestTheNightWatch` caught that.

**Test.** `TestTheCloseDoesNotMendADeadIntakeNode`.
