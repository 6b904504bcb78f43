# The page sent the claim and the ballot on one connection

**How it showed.** Where an issuer and an intake node shared an origin, one socket carried `/claim` and then `/ballot`. That group could tie the ballot to the slot with no address and no timing.

**The cause.** All requests went through one sandboxed frame, so that none would show the page's host. A browser reuses that frame's connections.

**The fix.** Only a request that holds or names a ballot goes through the frame. Chromium and Firefox keep its connections apart from the page's. Moving only the claim would not have done:
a replica can give each member a URL of their own, and a question about the poll would then mark the connection. The page also takes the address book from no cache, where a host could have left one member's own copy.
A host's cookie now counts as a change to the page. WebKit has one pool for each origin, so there the defence is the manifest's rule that an intake node shares no host name.

**Tests.** Both tests in `web/test/tags.test.ts`, and "a request about a ballot is the same from any host" in `web/test/hosting.test.ts`.

**The cost.** One more connection where nodes share an origin. Questions about the poll now name the page's origin, also after the claim.

The review of the third release reported it.

**At the third release (b7a05b1).** Both tests of `tags.test.ts` fail there. In Chromium and Firefox one socket carried `/claim` and `/ballot`, and the address book came from the cache. In WebKit only the first fails, since the claim went by the frame. The tests now run in all three, but do not compare sockets in WebKit.
