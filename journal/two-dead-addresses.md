# Two dead addresses in a small batch never got letters

**How it showed.** A batch of two addresses, both refused with a bare 550, was taken for a quota at every run. The members stayed waiting, and `roll letters` wrote nothing.

**Cause.** A refusal without a status code counts against a member only if the server takes a good address, and the mailer knew of none outside the same run.

**Fix.** The book now records the address of each mail that was taken, and gives the mailer a recent one, outside the sender's domain if it can. Only that address's acceptance counts, since it may itself have died.

**Tests.** `TestTwoDeadAddressesInOneBatchGetLetters`.

**Cost.** One address more for each mail in the database. If the server has never taken a member's mail, or refuses only after the whole text, dead addresses still look like a limit on the sender. `roll letters --member` serves those.
