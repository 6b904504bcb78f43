# A wallet went with its slot to another member

Suspected by a tester of the club's fixes, a model.

**How it showed.** A restore gave a late member's slot to another, who voted with `hustings vote` on a shared device. The first member's void code was then told that it had voted.

**Cause.** The command named a wallet after the slot alone. The page's wallet was already keyed by the codes.

**Fix.** In a club of version 6, the name also has a short hash of the code.

**Test.** `TestAWalletShowsNoOtherMembersReceipt`.
