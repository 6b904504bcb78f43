# A member who began in time needed longer than the last call waited

**How it showed.** The judge's `weak-close` broke D10 in run 17. One of 4,932 members began 15 ms before the deadline, with two replicas, two issuers and two intake nodes paused. It needed 16.5 s, and the board waited 15.

**Cause.** That device is slower than any real client, since it draws a replica at random for each try and so can draw the paused ones again and again. But reading the real page's steps showed that the 15 s were too few for it as well.
The wait allowed for the links and for the claim, and one second for all that lies between. There the page waits up to 1.5 s for a second opinion on the poll, and at Cast it needs two issuers' word, which takes 3 s if the first two are silent. With two silent links that makes up to 18.5 s.
A host that falls silent just after it has given the page costs up to 3 s at each step.

**Fix.** `VisitTime` now counts every step from the first link to the claim, and lets each meet two silent nodes. That makes 30 s. It does not rest on a device remembering which nodes were silent.

**Tests.** `TestAVisitFitsThePagesWayPastTwoHostsAndTwoIssuers` failed with the old wait. It adds up the page's constants, and runs no browser. The times in the timetable's tests moved by 15 s, as did the outages that are meant to fall near the last call or in the grace period. Each is still asserted to the second.

**Cost.** Every last call by the clock comes 15 s later than before, and takes claims for that time. Promise D11's 15 s are now 30.

**What is left.** No bounded wait always serves a device that draws its host afresh each time. With two of five paused, six bad draws in a row have a chance of 0.4%, where three had 6.4%.
The 42 s after an outage of the replicas are unchanged. They allow for two hosts that stay down and for one pass of two silent issuers, and not for silent issuers at every step. That matters only with a grace period under a minute.
