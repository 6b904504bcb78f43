# A portal that reused young sessions raised no alarm

**Found by** the fixer of an earlier bug, a model. At a portal that ignores `max_age`, a member who had given their password in the last ten minutes was refused, and the night watch said nothing.

**Cause.** Our own fix in one-refusal-was-an-outage.md. It excused every young password, since the registrar could not tell whether the page had restarted and lost the sign-in's time.

**Fix.** The page now says whether it knows that time. If it does, an earlier password is a trouble. Who gets a code is unchanged.

**Test.** `TestAPortalThatReusesAYoungSessionIsATrouble`, which failed before. `TestAPortalThatHangsIsATroubleAndOneRefusalIsNone` had demanded the fault, since its page never lost the time. It now voids the stamp, as a restart does.

**Cost.** A member who deletes `max_age` from the address can raise that trouble for a minute, or until another signs in. They already could with an older session.
