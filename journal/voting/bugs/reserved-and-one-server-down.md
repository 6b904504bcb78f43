# With one server down, members who had reserved could not cast

**Who found it.** A tester of the clients, a model.

**How it showed.** In the layout of three parties, one server was down. New members voted and `/can-vote` said `ok`, but a member who had reserved waited until the poll closed.

**Cause.** A device that may have claimed must hear of every later withdrawal, and took the word of a majority of the groups that serve members. That can be two of two, which is more than a vote needs.

**Fix.** The device sends a nonce to any one front or replica, which brings back the signed words of a majority of all the replicas. No receipt is given with fewer. A replica gathers them, and not the issuer, since an issuer that reaches a single replica can still serve new members.

**What was not taken.** Asking fewer groups would let one host hide a withdrawal. Counting the missing group as an outage would let either of two servers hold the poll open. A signed time in place of the nonce would rest on the device's clock, which the page sets by its host's.

**Tests.** `TestAMemberWhoReservedCastsThroughTheOneGroupThatIsLeft`, `TestNoHostCanHideAChangeFromAMemberWhoReserved`, and their fellows in `web/client/liars.test.ts` and `web/test/changes.test.ts`.

**Cost.** Such a member makes one request where they made up to three, and checks three more signatures. A running poll of version 5 keeps its own page, and so keeps this bug in the browser.

The first form of the fix kept the new `hustings vote` from casting at nodes of an earlier release. It now goes back to the old question in older elections (`TestAMemberWhoReservedCastsAtNodesOfAnEarlierRelease`).
