# Held papers need a running signer

**Found by** the fixer of held-result-gave-up.md, a model. If the officer agreed to the papers and their machine then went off, the papers did not appear at the result's time.

**Cause.** Nothing is signed before that time, since the totals of a short ballot can be guessed from the papers' hash. Only the signer's folder has their key.

**Fix.** From version 7 on, the last registrar to attest publishes the papers, so the officer is not needed: see [lost-keys.md](../../closing/lost-keys.md). A registrar must still run a program at that time, and its journal keeps the papers. In versions 5 and 6 the officer gives their command again.

**Test.** `TestHeldPapersOutlastTheirSignersMachine`.
