# Nothing told a late member that their code was void

Found by a tester of a member's journey, a model.

**How it showed.** A member was added after a club's copy, and voted. After the restore their second mail read like a duplicate, and the page said that their first code was not on the list.

**Cause.** A code that is dealt again has the same version, so nothing took it for a replacement.

**Fix.** A code that is published after a loss comes with a sentence about any other. A restored club's page sends a member whose claim is refused as forged to their latest letter.

**Test.** `TestAWalletShowsNoOtherMembersReceipt` reads both mails.

**A limit.** `vote --check` asks only about the slot, so it still says that nobody has used a void code.
