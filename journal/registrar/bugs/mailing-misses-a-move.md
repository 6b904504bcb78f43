# A running mailing linked to addresses that the issuers had left

A tester of the operator's tools, a model, found this.

**How it showed.** A mail that left 86 seconds after both hosts had moved had no working link.

**Cause.** The form's hosts were fixed when it was made, and moves are not in the log.

**The fix.** Mailings, runs of letters and the desk ask for moves every five seconds, and the form follows them.

**Test.** `TestAFormFollowsAMove` covers the form. Only the tester's script covers the mailing.
