# Held papers need a running signer (open)

**Found by** the fixer of held-result-gave-up.md, a model. If the officer agrees to the papers and their machine then goes off, the papers do not appear at the result's time.

**Cause.** Nothing is signed before that time, since the totals of a short ballot can be guessed from the papers' hash. Only the signer's folder has their key.

**Not fixed.** Someone else would have to keep a signature secret until then, which changes the protocol, and was not tried. The signer gives their command again.

**Test.** `TestHeldPapersOutlastTheirSignersMachine` is expected to fail.

**Since narrowed.** A club's and a registrar's held papers are in [the journal](registrar-journal.md), so a restored machine signs for them. The test is about a federation's officer, who has no journal.
