# One replica could tell a member in the grace period that the poll had closed

**How it showed.** A member who had claimed came to a second device with their recovery code. Its host said that the slot was unclaimed, so the page showed "The poll has closed" and had no field for the code. The review of the third release found it.

**The cause.** One replica's word that a slot is unclaimed does no harm while the poll is open, and the page took it after the last call too.

**The fix.** From the last call on, the page shuts a member out only on a majority's word, and shows "Checking your code…" until it has that. Each unclaimed page that is open then asks at least three replicas.

**Test.** "one replica cannot tell a member who holds a recovery code…" in `web/test/letters.test.ts`.
