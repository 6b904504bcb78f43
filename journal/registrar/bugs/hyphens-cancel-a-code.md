# Hyphens in a server's reply cancelled a code

A tester of the connectors, a model, found this.

**How it showed.** A notice of delay that named a host such as `mail-east-2` replaced the code in a mail that then arrived.

**Cause.** Anything shaped like a code counted as a quotation.

**The fix.** It must hold three groups in a row of that member's code.

**Test.** `TestOnlyAMembersOwnCodeCountsAsQuoted`.
