# An agreed paper could not be seen or mended

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** A paper that two clerks had keyed wrongly stayed so, and one with a wrong number blocked the signing.

**Cause.** `Keyed.Add` ignored every reading after an agreement.

**Fix.** The desk shows an agreed paper. A reading with a tick reopens it, and a second clerk must agree again, also to remove it. That withdraws any attestation, and `paper attest` refuses a file that differs from the desk.

**Test.** `TestTwoClerksMendAnAgreedPaper` fails without the withdrawal, and without the comparison.

**Cost.** The file from `paper keyed` can no longer be corrected by hand.
