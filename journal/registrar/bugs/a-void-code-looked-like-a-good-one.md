# Nothing told a late member that their code was void

Found by a tester of a member's journey, a model.

**How it showed.** A member was added after a club's copy, and voted. After the restore their second mail read like a duplicate, and the page said that their first code was not on the list.

**Cause.** A code that is dealt again has the same version, so nothing took it for a replacement.

**Fix.** A code that is published after a loss comes with a sentence about any other. A restored club's page sends a member whose claim is refused as forged to their latest letter.

**Test.** `TestAWalletShowsNoOtherMembersReceipt` reads both mails.

**Later.** `vote --check` asked only about the slot, so it said that nobody had used a void code. A club now gives the key of the slot's code, and the command compares it. `TestTheCheckKnowsACodeThatARestoreVoided` failed before.

**After the close** it still spoke only of the slot, since the close dropped the roll's keys. A club now keeps them, which costs their memory until it stops. The same test asks again after the result, and after a restart.
