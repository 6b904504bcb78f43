# One member's lock stopped another's cast

**Found by** a tester of the clients, a model. Ann's page was waiting out an outage. Bob chose "Lock and leave" in another tab, and her ballot was never sent.

**Cause.** A lock ended the visit in every tab, whatever it was doing. A test even demanded that.

**Fix.** A tab that is casting for another member hides its recovery code, finishes, and then locks.

**Test.** The end of "a page that locks with a Cast unsent says that the ballot may not be saved", in `web/test/tabs.test.ts`, which now demands the receipt.
