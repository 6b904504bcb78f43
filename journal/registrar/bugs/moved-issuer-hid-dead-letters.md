# A moved issuer counted as a working link

**Found by** a tester of whole elections, a model. One of two hosts was restored at a new URL, and the other was down at the close. Every link was dead, and the poll closed.

**Cause.** Replicas asked each issuer at its present URL.

**Fix.** An issuer that has changed its URL is no working link. A letter whose hosts have all moved does not count while they run, since the poll would then show an outage for good, even after new letters.

**Test.** `TestALinkToAHostThatHasMovedIsDead`.

**Cost.** Nothing says whether letters went before or after a move. So a harmless failure of the other host can put off the close by `max_delay`.
