# The upgrade set an opened envelope aside

**Found by.** A tester of the paper fixes, a model, from reading.

**How it showed.** Release 5.0.0 had opened an envelope whose return code had gone to an old mailbox. The upgrade cancelled that code, and the next file called the envelope set aside, though its paper was among the others.

**Cause.** Every marking judged every envelope afresh.

**Fix.** An opened envelope stays open under any later cancellation, since nobody can find its paper. `paper mark` names it.

**Test.** `TestAnUpgradeSetsNoOpenedEnvelopeAside`.
