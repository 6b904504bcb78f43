# The second member in a tab claimed on one replica's word

**How it showed.** A tester of the clients had a second member vote in the tab of a shared computer. The one replica in reach left a correction out. The page used their code and cast, though five issuers knew of it.

**The cause.** A page that has a credential asks no issuer, and [makes do with few replicas](recalled-ballot.md). That state belonged to the tab, and outlasted the member who had the credential. Checking a receipt set it too.

**The fix.** Each visit begins as in a fresh page, and draws its nodes afresh.

**Test.** "the second member in a tab does not claim on one replica's word" in `web/test/recall.test.ts`, seen to fail in all three engines.

**Cost.** The second member's page forgets which nodes have failed, and may spend a few seconds on them again.
