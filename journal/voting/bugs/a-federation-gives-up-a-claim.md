# A federation that gave up a claim was void

Suspected by a tester of the operator's tools, a model, and then shown on the real programs. One case is still open.

**How it showed.** Every replica and mixer went back to a copy, and the replicas started with `--accept-risk` while the issuers were down. A member whose claim was lost cast their ballot, and the election could have no result.

**Cause.** It is that of [a club](credential-outlives-its-claim.md): the credential outlives its claim. The issuers knew of the claim, but the flag ended the wait for them, and a replica that had joined never asked them again.

**Fix.** The flag no longer covers members' entries. Such a replica serves, closes and counts, but proposes no claim or ballot until so many issuers have answered that one of them signed for any credential. If its log does not extend their heads, it stops. Meanwhile it tells the others, so that none joins on its word and takes the ballot in its place. No entry is needed, so this holds for polls of every version. The cost is that members who have reserved cannot cast until the issuers are back.

On the real programs, a board that had lost nothing then went on. One that had lost a claim could still be ended, and its record verified and declared the risk. It cannot take further votes: with the issuers started it stopped, and the election must be held again.

**`--new-epoch`** was tried on the real programs too. With a lost claim, the replicas did not go on. With a lost batch under no checkpoint they did, a reserved ballot counted, and no code worked twice.

A tester of this fix, a model, found that a copy from between the approval and the opening needed no flag, since such a board waits for no issuer. It now holds members back in the same way.

**Tests.** `TestABoardThatGivesUpAClaimTakesNoBallot`, `TestAnApprovedBoardWaitsForTheIssuers` and `TestMembersWaitForTheIssuersWhoeverAcceptsTheRisk`.

## What lies outside the assumptions

The promises assume that at most two replicas and two mixers have lost data, and that three issuers are honest and keep theirs. The case below needs all of them to lose it, so the security page states it as a limit.

If the issuers lose their checkpoints as well, no server knows of the claim. That needs no flag, and is more than [three lost disks](../../board/bugs/three-lost-disks.md). `TestAClaimThatEveryServerHasForgottenVoidsNothing` is expected to fail.

No rule can mend that under the same key. Let Ann reserve before the copy, and Bo after it. The signatures are blind, so the servers' view of Bo's ballot is just that of Ann's. They must take Ann's, so they take Bo's. They must also take a claim for Bo's slot, which looks unused. Bo then has two ballots, and Ann's either voids the election or is refused.

| what lost | why |
| --- | --- |
| A second credential key, as in a club | It lets a forked board give one voter a key of their own, and so recognise their ballot. Devices would also have to keep their secrets until the result. |
| Declining excess ballots | It hides the evidence of forged credentials, leaves the double vote, and fails when two replicas each admit one. |
| Issuers that hand lost claims back | A member whose ballot was lost too has erased their secret, and could then never vote. Handing back the ballots as well makes each issuer a replica. |
| The issuer's saved log as a second memory | It is sealed late and never synced, and is in the same folder by default. |
| Making the whole board wait for the issuers | Three lost issuers would then keep a whole log from being counted. |

A second reader, a model, looked for a way through what devices hold, and for a way to notice the restore. None of these was built.

| what lost | why |
| --- | --- |
| The ballot carries its claim's checkpoint | That dates the claim, and so ties the ballot to a few members. |
| The device first hands that checkpoint to the claim side | That names the member just before their cast, which undoes a reservation. |
| Each restart of the whole board is an entry, and a device claims again if a new one lies before its claim | This dates nothing, and would mend honest devices. It needs a new entry, a new answer to claims, and new wallets in both clients. |
| Any of those three | Bo need only leave the step out. His ballot is then again just like Ann's, so one member can still void the election. |
| An issuer that has no checkpoint counts as silent | It gets one only from a board that serves. So a power cut beside one wiped and two dead issuers would halt a poll that had lost nothing. An old copy would still pass. |
| An anchor outside each folder, as a club has | The other nodes already are each node's anchor. To lose them all takes new machines or snapshots, which lose a local anchor too. |
