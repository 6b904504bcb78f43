# One member's failed sign-in was an outage, and a portal with no form was none

**Found by** a tester with real portals, a model. LemonLDAP::NG asks for no password within five seconds of the last. A member who pressed "Try again" was refused, `/can-vote` failed for a minute, and the last call came 128 s after the closing time, against 31 s.

**Cause.** The registrar took any one bad token, failed exchange or slow answer for a fault of the portal. Two earlier fixes had each excused one more kind of error.

**Fix.** No kind of error says whose fault it is, so the registrar counts. Bad tokens are a trouble once three different accounts in a row have had them. A failed or slow exchange is one if the registrar's own made-up grant fails too, or three sign-ins in a row have.
Two accounts would have been too few, since that retry is ordinary. The exchange names no account, so someone who can make the portal answer 500 three times still raises the alarm, within `max_delay`.

**The form.** Replicas and the watch now follow a sign-in to the portal's form. They used to follow no redirect, so that a portal could not aim them. They now follow one to another host only with TLS, and to no address more private than the portal's.
Asking for a `<form>` would fail every portal that draws its form with a script, and such an election would always be extended by an hour. So a page passes if it has a control, a script or the word for a password. A notice of maintenance with a script in it and the status 200 passes too.

**Tests.** `TestAPortalThatReusesSessionsIsATroubleButNotForOneMember`, `TestTheWatchHearsWhySignInFails` and `TestAPortalWithNoPasswordFormIsNoEntrance`.
