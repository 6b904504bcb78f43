# The poll closed before a hung sign-in was seen

**Found by** a tester of whole elections, a model. `roll serve` died at the closing time, or the portal's token endpoint hung, and the last call came on time. A hung disk under `roll serve` was never seen at all.

**Cause.** The page gave its registrar 30 s, which is the whole wait for the last call. A step counted as failed only once it returned.

**Fix.** The page gives 12 s, and hears from its registrar every second. A member who waits 5 s for the portal or the folder is a trouble.

**Test.** `TestADeadRegistrarShowsBeforeTheLastCall`, `TestAFolderThatHangsIsATroubleOfSignIn` and `TestAPortalThatHangsIsATroubleAndOneRefusalIsNone`.

**Cost.** A portal that always takes over 5 s puts off the close by `max_delay`. A failure in the last 10 to 15 s before the last call is still seen too late. `TestALateFailureOfSignInPutsOffTheLastCall` showed that, until the last call came to need a [test vote](../test-votes-close-the-poll.md) from after the cutoff.
