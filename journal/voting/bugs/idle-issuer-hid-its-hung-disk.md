# An idle issuer hid its hung disk

**Who found it.** A tester, a model, left it as a lead. The model that fixed it showed it on real programs, with a frozen file system.

**How it showed.** Two issuers were down, and a third one's disk hung while nobody was voting. `/can-vote` said `ok`, the watch had nothing to report, and the last call came on time.

**Cause.** An issuer notices a hung disk by a write that does not end, and it wrote only when the log grew. So the first member to come had to spend their code before anyone knew.

**Fix.** When the log has stood still for a second, the issuer stores its checkpoint again, by the same path as for a claim.

**Test.** `TestAnIssuersHungDiskShowsInAQuietPoll`.

**Cost.** An idle issuer syncs one small file a second, until the close.
