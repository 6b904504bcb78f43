# A secret that was evicted during its claim left a useless signature

**How it showed.** The browser's storage was cleared while a claim was on its way. The next visit showed another recovery code, and its ballot was refused as forged, with no way to type the right code. It was found by reading the page's code.

**The cause.** The signature was stored alone. The next visit drew a new secret, and took the signature for that one's.

**The fix.** The signature is stored in one transaction with the secret that it is for.

**Test.** "a secret that is evicted while its claim is on the way…" in `web/test/frozen.test.ts`. The fix has no cost.

**At the third release (b7a05b1).** The test has the browser itself evict the storage. It fails there in all three engines, where the next visit shows another recovery code.
