# The last registrar could be given an old envelope file

**Found by.** The fifth release's own closing notes, by a model.

**How it showed.** Envelopes that the first registrar had accepted were never opened. `paper attest` only warned.

**Cause.** No registrar remembered what it had been shown, so none could tell an envelope that another had refused from one that it had never seen.

**Fix.** Each book has a register of every envelope that it has heard of, and every file is merged into that. A registrar attests only if, for each slot that another has listed and that is not marked, it has seen that registrar's acceptance. The log shows nothing when a member's further envelope is accepted for a slot that is listed already. So the registrar who accepted that one must see it marked or refused.

**Test.** `TestTheLastRegistrarIsGivenAnOldFile` and `TestEveryPaperIsCountedOnce` fail without the check. Three registrars, each with a desk, were tried once on real processes.

**Not chosen.** To pass the last file back to every registrar is simpler, but adds a step to nearly every election.

**A wrong first draft.** It took any check by the other registrar as proof of a fresh file. An old refusal of the member's first envelope would then have hidden their second.
