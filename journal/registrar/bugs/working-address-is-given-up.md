# A working address was given up

A tester of the connectors, a model, found this.

**How it showed.** After a notice of delay, or a relay that hung up on one reminder, the member got no further reminder or lost code.

**Cause.** Every report and every unanswered mail marked the mailbox as dead. So did an old bounce that was read after a later mail had arrived.

**The fix.** Those leave the mailbox unsure, which is worth another mail. The form also mails a member whose later letter had no address.

**Test.** `TestAWorkingAddressIsNotGivenUp` and `TestALostCodeIsMailedIfItsLetterHasNoAddress`.
