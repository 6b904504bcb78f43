# A credential outlived its claim

Found by a tester of the operator's tools and a tester of the clients, both models.

**How it showed.** A club's machine died between a member's claim and their ballot. The copy started, the open page sent its ballot, and the election could have no result. If the copy held an unused claim, the member could vote twice in a record that verified.

**Cause.** The log went back, and the issuer's key did not change. So a signature stayed good though its claim was gone.

**Fix.** A restored club logs a `restore` entry with a new, random credential key. The copy's claims and ballots stand. The issuer signs a logged claim again under the new key, which gives the same credential, so a ballot in the copy still blocks a second. A device that is refused as forged reads the new key and tries once more. It costs a club's device one more request for the keys, and one for each reading of the poll. No other election asks anything more.

| what lost | why |
| --- | --- |
| Reopening the copy's claimed slots | Nobody knows which of them have cast, so it gives two votes. |
| A counter in place of the salt | It repeats if one copy is restored twice. |
| Signing a message that names the restore, under the old key | The copy's claims could not be signed again, so reservations would be lost. |
| Claiming again before every cast | It saves the result, leaves the double vote, and lets claim and cast be matched by time. |

**Earlier versions** have no such entry. Their lone replica declines a ballot beyond the claims before it is ordered, which saves the result. An orphaned credential can still use up another member's claim, so the command advises a new election. Nothing safer fits that format: the credential is blind, so refusing it means refusing every reserved ballot, and a new code for its member would be a second vote too. `TestReleasedClubCountsNobodyTwice` shows that, and is expected to fail.

**Tests.** `TestNoCredentialOutlivesItsClaim`, `TestAClubFromAnyCopyCountsEachMemberOnce`, `TestTwoRestoresOfOneCopyShareNothing`, `TestReleasedClubFinishes`, and `restore.test.ts`.
