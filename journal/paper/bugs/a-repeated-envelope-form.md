# A reload said to set a good envelope aside

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** After a double click on a slow line, or a reload, the clerk saw only "already recorded", and no number to write.

**Cause.** The desk could not tell a repeated form from a second envelope with the same codes.

**Fix.** Each form has a random name, which is stored with its envelope, and a repeat gets the first answer. The page also counts the envelopes, lists the latest, and keeps a mistyped code.

**Test.** `TestARepeatedEnvelopeFormRepeatsItsAnswer` fails without the name. *Web* `paper.test.ts` loses the first click's answer.
