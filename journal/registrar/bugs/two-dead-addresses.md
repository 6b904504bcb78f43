# Two dead addresses in a small batch never got letters

**How it showed.** The review of the third release found it. A batch of two addresses, both refused with a bare 550, was taken for a quota at every run. The members stayed waiting, and `roll letters` wrote nothing.

**Cause.** A refusal without a status code counts against a member only if the server takes a good address, and the mailer knew of none outside the same run.

**Fix.** The book now records the address of each mail that was taken, and gives the mailer a recent one, outside the sender's domain if it can. Only that address's acceptance counts, since it may itself have died.

That first fix left the bug's own test failing, since its server refuses only after the text, where naming a good address shows nothing. If a mailing ends with two to four such refusals, the mailer now sends the sender one whole mail. If that is taken, the refusals count against the members.

**Tests.** `TestTwoDeadAddressesInOneBatchGetLetters` and `TestOnlyAServerThatStillTakesMailFailsTheLastFewMembers`.

**Cost.** One address more for each mail in the database, and now and then a mail to the sender. If the server has never taken a member's mail, or refuses five in a row after the whole text, dead addresses still look like a limit on the sender. `roll letters --member` serves those.

**On the third release.** `TestTwoDeadAddressesInOneBatchGetLetters` fails at b7a05b1, with no letter after three mailings.
