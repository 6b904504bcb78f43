# A claim that was refused as late could enter the log after an extension

**How it showed.** A tester of the core paused a follower after the last call and extended the poll. Up to 36 claims that every issuer had refused then entered the log, from the copies that the paused replica still held.
Those members had been told that the poll was closed. On another device they were then told that their code was used, and most had been shown no recovery code.

**Cause.** A claim named no closing time, so a late copy was a valid claim in the reopened poll, and any issuer or replica that had seen it could post it.

**Fix.** In version 4, a claim that follows a last call must be signed for a later deadline than that call's (L31). A copy that was refused as late can therefore never be logged, whoever holds it.
The deadline is six bytes after the proof, and is left out until a poll reopens, so every other claim has the bytes that it had. A device signs for a deadline only with the receipt of that extension.
Both clients sign the same claim again when the issuers answer `out-of-order`, and no longer take an earlier last call as proof that such a claim is late. Issuers treat two signings as one claim.

While writing this we saw that the Go client took the member's own claim under another proof for a rival, if an issuer showed it. The page did not. That is fixed too, and `TestAClaimIsSignedAgainForAPollThatHasReopened` fails when that fix alone is taken out.

**Tests.** `TestAClaimThatWasRefusedAsLateUsesNoSlot` was expected to fail, and now passes. It now posts its own last calls, reopens the poll twice, and has the member vote on another device.
`TestAClaimIsSignedAgainForAPollThatHasReopened`, `TestASavedLogKeepsTheDeadlineOfAClaim` and `web/client/reopened.test.ts` cover the rest, and the vectors of version 4 hold both checkers to the rule.

A tester of that fix found that the devices signed again only after three issuers had refused. A member who reached two issuers was then stuck, and two silent ones made a claim take up to 20 s.
The extension has a receipt, so one refusal now makes a device look for it. `TestOneIssuerIsEnoughForAClaimInAPollThatHasReopened` and `reopened.test.ts` both hung without that.

**Cost.** In a poll that has reopened, the page's first claim is refused, so each member makes two more requests. Polls of versions 2 and 3 keep their rules, and so keep the fault.

**What we did not take.** Dropping stale submissions needs no format, but stops only a paused replica, and not a slow line or a liar.
Binding every claim to the current deadline would make every claim in flight start again at each extension.
