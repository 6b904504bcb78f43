# A restored officer refused the invitation of a party that had yet to compare the fingerprint

**How it showed.** A tester of the operator's tools found it. A registrar had handed in its card, and the officer was then restored at the same address. The registrar's `join` ended with "the officer has withdrawn this invitation", though the runbook says that invitations still work.

**Cause.** A restored officer has lost the invitations, and knows each party by the key in the manifest. But `join` made its first request with a throwaway key.

**Fix.** It uses the folder's key, if there is one.

**Test.** `TestAnInvitationStillWorksOnceTheOfficerIsRestored`, which failed before.

**Cost.** None.
