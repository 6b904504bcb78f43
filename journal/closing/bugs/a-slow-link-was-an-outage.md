# A slow link to one node was an outage

**Who found it.** A tester of the board's fixes, a model.

**How it showed.** Two issuers or intake nodes were down, and a third had a round trip of 1.3 s. Members voted, but the poll never closed, and in a quiet poll new members were told to wait.

**Cause.** An answer counted for 1.2 s from when it was asked for, so it was stale as it came.

**Fix.** It now counts for two of its own round trips more. A near node's silence is noticed as quickly as before. A node that needs over 5 s to answer on a new connection still counts as down.

**Test.** `TestANodeOnASlowLinkWorksUntilItFallsSilent` failed without the fix.
