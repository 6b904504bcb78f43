# The board's page could say "Counting" long after the result

**How it showed.** A tester of the clients suspected it of a replica that is cut off during the count. It was confirmed by reading, and with a test of the page's reader.

**Cause.** The page passes over a replica that reports an outage of the board. A replica reports outages only during the poll, so afterwards the page took a cut-off one's old phase.

**Fix.** The page also passes over a replica that has no leader, unless that has the result. It still shows that replica's word if no other answers.

**Test.** "a replica that was cut off during the count is heard only after the others", in `web/board/status.test.ts`, failed before.

**Cost.** While the replicas elect a leader, the page asks each of them in place of one.
