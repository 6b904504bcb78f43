# A silent relay held up lost codes

A tester of the connectors, a model, found this.

**How it showed.** With the first of two relays silent, the last of ten members waited 591 seconds.

**Cause.** Each small mailing waited five minutes for its greeting, and knew nothing of the one before.

**The fix.** While another relay can take the mail, one gets 15 seconds for each reply before the text. If it misses that, all mailings of the process leave it alone for five minutes. The wait after the text is unchanged, since to cut it would send second copies.

**Test.** `TestASilentRelayHoldsUpNoMail`.

**What was weighed.** Letting the mailings overlap would have broken `--connections`.
