# The watch was silent while the portal failed every true sign-in

**Found by** a tester of the fix for [sign-in that failed unseen](sign-in-failed-unseen.md), a model.

**Cause.** The registrar probed the portal with a made-up grant. The portal refused that properly, which ended the trouble within 5 s.

**Fix.** A member's failure counts until another member succeeds, or until a minute has passed and the probe passes too.

**What is left.** A portal that calls every true grant invalid looks like strangers who make grants up. The guide says that the watch misses it.

**Test.** `TestTheWatchHearsWhySignInFails` now has such a portal, and never ended before.
