# A restart forgot a request for a lost code

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** The request was taken while mail was down. After a restart nothing was sent, and a second request fell under the limit.

**Cause.** The retries lived in memory.

**The fix.** The request was already in the book. `roll serve` now begins with those that have had no mail, and `roll send` includes them.

**Test.** `TestARequestForALostCodeIsKeptUntilItsMailGoes`.
