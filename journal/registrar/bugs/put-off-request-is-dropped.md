# A lost code that the server put off was never sent

A tester of the connectors, a model, found this.

**How it showed.** The relay answered 451 for 20 seconds, and the member got nothing.

**Cause.** Only a mailing that failed as a whole was tried again.

**The fix.** A second goroutine tries every such mail until it goes, so no new request waits behind it. The limit still counts requests, since an open one needs no other.

**Test.** `TestARequestForALostCodeIsKeptUntilItsMailGoes`.
