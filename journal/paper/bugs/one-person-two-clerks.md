# One person was two clerks

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** "pat lee" agreed with "Pat Lee", and outlived `desk remove`.

**Cause.** Names were compared as bytes.

**Fix.** They are compared as members' names are, without case, accents or punctuation. A paper on which only two such spellings agreed under 5.0.0 waits for a second clerk.

**Test.** `TestOnePersonIsOneClerk` fails without it. `TestReleasedEnvelopesAndKeyedPapersAreAllCounted` has such a paper.

**A limit.** Nothing can tell that two different names are one person.
