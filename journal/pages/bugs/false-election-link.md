# A registrar's link made an honest host's page vote in a false election

**How it showed.** A registrar made up an election whose keys were all its own, and whose identity began with the true one's first two bytes, so that the true codes passed their checksums.
Its letter's link led to an honest host, and named its own server as `b`. The page took the code that the other letter had left waiting, and began the visit at the false board. The review of the third release found it.

**The cause.** The page loaded any election from `b`, and kept a waiting code without its election.

**The fix.** The page turns to a link's replicas only for an election that its own host has served to this browser before, or does not contradict. A host contradicts it by serving
another `manifest`. A host that is busy or silent has not answered, and the page waits, since a registrar could otherwise get its way by flooding the host. A waiting code is kept with its election's identity,
and the page stops if a second letter names another. That covers a host that has only the page.

**The first fix had a hole.** A tester of the clients opened the page at `/v/..%2F`, which nginx takes for `/` and a browser for a file in `/v/`, where there is no manifest. A host that gives the page for any path has the same effect.
The page now turns to a link's replicas only from a plain path, and looks for a manifest in each folder above its own. The test is "no path that leads to an honest host's page lets a false election in".

**The cost.** A member whose host dies between the page and the manifest must use a spare link. A host can serve only one election from one folder, and no bare page below it.

**What remains.** A link to a look-alike host is outside the page's reach, and so is a code that is typed into a false election on a host that has only the page. The page asks the member to compare the fingerprint with each letter.

**Tests.** "one registrar's letter cannot take the other's code…" and "a busy host lets no false election in…" in `web/test/letters.test.ts`.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.
