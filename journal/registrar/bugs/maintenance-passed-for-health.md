# A notice of maintenance passed for a working portal

**Found by** a tester of whole elections, a model. The portal redirected everything to a notice, and the poll closed on its members.

**Cause.** Any status below 400 was a success.

**Fix.** The portal must give settings with its own name, the sign-in page a redirect with its own return address, and a host the page with the manifest's hash. No redirect is followed, since that would let a portal aim the replicas.

**Test.** `TestANoticeOfMaintenanceIsNoEntrance`.

**A limit.** A portal that serves its settings and no password form still looked well, until [the look went as far as the form](../../closing/bugs/one-member-was-an-outage-of-sign-in.md).
