# One refused sign-in was called an outage

**Found by** a tester of whole elections, a model. The code page restarted while a member was at the portal, and `/can-vote` failed for a minute.

**Cause.** The page had lost the time at which that sign-in began. The password then looked old, which was blamed on the portal.

**Fix.** Only a password that is over ten minutes old counts against the portal. That member must still sign in again, since the page has no key with which a time could outlast it.

**Test.** `TestAPortalThatHangsIsATroubleAndOneRefusalIsNone`.
