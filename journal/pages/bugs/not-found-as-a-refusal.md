# The page took "not found" for a refusal of its claim or ballot

**How it showed.** If the issuers' or intake nodes' addresses led for a while to nodes of another role, the page gave the Cast up and blamed the servers, where the Go client went on trying. A tester of the clients found it by reading.

**The fix.** That answer says nothing about the entry, so the page counts it as a failure and tries again.

**Test.** "servers that know no such path have not refused an entry" in `web/client/client.test.ts`. The fix has no cost.
