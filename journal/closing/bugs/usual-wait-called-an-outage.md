# The board page blamed an outage for every last call

**How it showed.** It was found by reading, when the board's wait before the last call was lengthened. After any poll that closed by the clock, the board page said that the poll had stayed open "to make up for time in which members could not vote".

**The cause.** The page took a last call more than 10 s after the closing time for the sign of an outage. The board always waits longer than that, for members who are still on their way. The browser tests end their polls by hand, and so never met it.

**The fix.** The page allows for that wait, which it has as `LAST_CALL_MS`. The voting page allows for it too, before it takes the last call for overdue and asks less often.

**Test.** `web/board/status.test.ts` fails with the old limit. It is a unit test: no browser test closes a poll by the clock.

**Cost.** An outage that delays the last call by under 10 s more is mentioned only on a page that was open during it.
