# A test's QR code led to another host than the letter names

**How it showed.** The page told the member to check that the code opens the address in their letter, and then drew a replica at random. The review of the third release found it by reading.

**The fix.** The page works out the letter's host for checks from the slot, by the rule in the site's specification.

**The cost.** If that host is down, the member must paste the text into the page at another. The rule is now written in Go and in TypeScript.

**Tests.** "a test's QR code leads to the host that the member's letter names for checks" in `web/test/statements.test.ts`, and `web/client/hosts.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
