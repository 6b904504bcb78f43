# Three faults in the fix for two tabs

These came with [the fix for two tabs](two-tabs.md), and were in no release.

**A tab with the very same marks said that they do not count.** The first run of the whole suite showed it, on a busy machine. A tab found the receipt in its wallet, which drops the marks, and drew the review once more before it showed the receipt.
It thus noted a blank ballot as the last that it had shown. It now notes nothing once it holds a receipt.

**A tab that pressed Cast after another had its receipt took the ballot for its own,** though the fingerprint was the other's. It was found by reading the code. A press now reads the wallet again before it is called the first.

**Two idle tabs woke each other without end, and neither finished a Cast that a third had left.** Each look at the wallet wrote the note of an unconfirmed Cast again, with a new expiry, and each such write restarted the other tab's wait.
It too was found by reading. The note is now written only when it changes.

**Tests.** The first test in `web/test/tabs.test.ts`, and "a Cast whose page is closed is finished by the member's other tabs…". The fixes have no cost.
