# Nobody could sign in if the portal held its client to one of two methods

**Found by** a tester of the fix for [a portal that takes only one method](portal-that-takes-only-post.md), a model. That fix caused it.

**Cause.** A portal's settings list what it supports, and not what this client was registered with.

**Fix.** If several methods are possible, the registrar changes to the next when the portal does not know the client, and keeps the change. At a portal that spends the grant on a wrong try, the first member must sign in twice.

**Test.** `TestAPortalMayHoldItsClientToOneOfItsMethods`, which failed before.
