# The command's connection told the issuer when it cast

**Who found it.** A tester of whole elections, a model.

**How it showed.** A proxy before each issuer noted each claim's slot, and when that connection ended. The ballot that reached the log nearest to that time was the member's own for 73 of 80 who used `hustings vote`.

**Cause.** The claim's connection stayed idle through the random gap, and ended with the program, just after the receipt.

**Fix.** The wallet closes its connections to the issuers and replicas before the gap. Reading the same code showed a second leak: a wallet whose news had grown old asked again after the gap, and then cast at once. It now leaves another gap.

**What is left.** A program that uses package `voter` must end the context of each earlier question, as the command does. A slow node could otherwise hold a request open until that program ends.

**Test.** `TestNoConnectionLastsFromTheClaimToTheCast`.

**Cost.** A member whose claim was slow can wait up to 15 s more.

**What the fix missed.** A tester of it, a model, gave `vote` a replica's URL, as the guide does. The connection that asked there for `start` was never closed, and matched 28 of 30 members. `TestAHostThatIsNoFrontKeepsNoConnection` failed before that was mended.
