# `verify --seen` passed over all but the last receipt in a file

**How it showed.** A tester of the clients joined a false receipt and a true one in one file, and `verify` said "Verified". An observer who joined members' receipts in that way would have missed a lost ballot.

**Cause.** The reader takes the last receipt in a text, since the election's title above it could be made to look like one.

**Fix.** Each checker refuses a file with receipts for several entries of this election. One receipt that a mail quotes twice is still taken. `hustings receipt` still reads only the last, and prints which one that is.

**The first fix was not enough,** as the next tester of the clients found. It counted only whole receipts, so a damaged one or a bare checkpoint above a good receipt was still passed over. Every line that names this election's log now counts, unless it is in a copy of the one receipt.
So a raw mail that has the receipt twice, once in a form that cannot be read, is refused.

**Test.** `TestNoReceiptInASeenFileIsPassedOver` and "the second checker passes over no receipt…" in `web/checker/agreement.test.ts` failed without the fix. **Cost.** Each receipt needs a `--seen` of its own.
