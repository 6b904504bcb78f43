# The next member's link ended a cast

**Found by** a tester of the clients, a model, from reading. Ann had pressed Cast, and the page was pausing or waiting out an outage. Bob's link then opened in the same tab, and her ballot was not sent until she opened her link again. Nobody was told.

**Cause.** A link with codes replaced the visit, whatever that was doing.

**Fix.** The link waits, as another member's lock does. The page hides the recovery code, says that it is finishing someone's ballot, and then opens the new visit. If the cast fails, the page says that instead.

**Test.** "the next member's link waits for the cast that its tab has in hand", in `web/test/aftercast.test.ts`.
