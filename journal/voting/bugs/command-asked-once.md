# The command gave up at the first failure to fetch the election

**How it showed.** `hustings vote` asked each address once for the manifest and the address book, and each replica once for the keys. One `busy`, or a proxy's error during a restart, ended it with advice to check the letter.
A silent address also held it for 30 s before it tried the next.

**The cause.** Only the claim and the cast had retries.

**The fix.** Each of those reads is repeated until `--timeout`, on the schedule of every other request, while some server is busy or out of reach. A second address is asked after 1 s. A wrong fingerprint, an unknown name or a bad certificate still fails at once.

**Test.** `TestTheCommandOutlastsAHostThatFailsAtFirst`.

**The cost.** With a mistyped port the command prints the error at once, but ends only at its timeout.

The review of the third release reported it.
