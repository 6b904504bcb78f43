# Promises that the fifth release narrowed

A reader of the documents, a model, found 15 promises that had become narrower than the fourth release's list gave them, and 15 places where pages contradicted one another.
The fifth release had shortened its manual, and had changed conditions on one page without the others. The numbers are those of `judge/PROMISES.md`, which keeps each old promise and says where the documents give less.

## Restored

| no. | promise | shown by |
| --- | --- | --- |
| D12 | Members of a failed host or issuer get 30 s to try another. Only the judge's wording was stale. | `TestOneDeadHostPutsOffTheLastCallButNotForLong`, `TestOneDeadIssuerPutsOffTheLastCallButNotForLong` |
| D34 | A silent mixer goes last. The part on pairs applies to version 3, which alone has them. | `TestSilentMixerIsMovedToTheEnd` |
| D35 | `stand-in` can be repeated. The runbook now says so. | `TestStandInUnderTheSeal`; the judge's `custodians` kills one |
| D36 | `mixer erase` waits for copies of a middle list. The guides say so again. | `TestOneReplicaCannotMakeEraseSkipTheWaitForCopies` |
| D37 | `export` can be repeated, and waits while replicas copy a middle list. | `TestAnInterruptedExportGoesOnFromWhatItHas`. The wait was only read, in `copyMiddleLists`. |
| D41 | Restoring a mixer's data folder is safe, which is what the fourth release's guide said. | `TestOneAttemptGivesOneShuffleAndProof`, `TestDecryptsOneListOnly` |
| D44 | A third issuer restarts by itself beside two dead issuers and replicas, under the default quorum. | `TestAThirdIssuerRestartsByItselfWhileTwoAndTwoReplicasAreDown` |
| D60 | An older poll with [over seven replicas](../board/bugs/older-boards-of-over-seven.md) goes on. | `TestUpgradeOfNineReplicas` |
| D70 | A file without `max_members` allows 20 million again, as the fourth release did. We had kept 100 million so as not to refuse a large society's old file, but that takes only a line in the changelog. A higher limit is now always the officer's own choice, and each node warns if its disk is too small for it. No one number suits every node: a club's machine could not bear 20 million in the fourth release either. | `TestDefaultSlots`, `TestMemberLimit` |
| D10, D58 | An outage of sign-in shows, and puts off the close, within the limit below. | `TestAnOutageOfSignInPutsOffTheClose` |

## What cannot hold

| no. | what is less | why |
| --- | --- | --- |
| D10 | Sign-in and the page's hosts are waited for only up to `max_delay`. | One party can cause such an outage, so an endless wait would [break D11](../closing/sign-in-outage.md). |
| D10 | A slow line can miss the last call. | A server [cannot tell](../closing/no-deadline-waits-for-all.md) such a member from one who has not come. |
| D20 | A ballot that may have left is final. | It may be saved already, and refusing it [would lose votes](../pages/bugs/hidden-change.md). Recalling it [bred faults](../voting/claims-name-changes.md), and could never stop a request that was on its way. |
| D20 | A liar and two lagging replicas can hide a change from an early claimer. | That now lasts only 30 s. Closing it [would shut such members out](../voting/bugs/lagging-replicas-gave-their-word.md) of a slow board. |
| D41 | A mixer's key folder is not always safe to restore. | It alone records which list was decrypted, and [nothing else can](../mix/restored-mixer-decrypts-twice.md). The harm needs a forked board. |
| D44 | Under the plain quorum, the third issuer waits. | It [cannot tell](../voting/bugs/rolled-back-issuer.md) its restart from a rollback beside a fork. |
| D44 | `receipt_quorum` 4 bears one lost replica. | Three replicas cannot give four signatures. |
| D46 | Resuming needs three issuers. | No claim can be signed with fewer, and they show that the log [lacks no claim](../voting/bugs/a-federation-gives-up-a-claim.md). The cost falls on members who have reserved. |
| D51 | An intake node's or a club's URL cannot change. | A node that chose its URL could [tag ballots](../voting/bugs/intake-urls-tag-ballots.md). A club's one URL is also its intake node's, and is in every letter. The name can be pointed at another machine. |
| D52 | A backlog need drain in 180 s only at three quarters of the limit. | If members come at a share *r* of the limit, an outage of *T* takes *rT*/(1 − *r*) to drain. After 60 s, that is over 180 s for any *r* above three quarters. After 30 s it would allow six sevenths, which the judge does not try. |
| D59 | `roll reissue` and `roll desk add` act afresh. | Each exists to replace a lost secret, and a second loss looks just like a repeat. |
| D60 | A split log needs the operators' choice. | [No rule can choose](../board/bugs/older-boards-of-over-seven.md#a-split-log) without risking receipts. It no longer needs the earlier release. |

## What could hold, and does not

| no. | what is less | what it would take |
| --- | --- | --- |
| D52 | The README lists slow service after a long outage. | The judge's backlogs [held on reserved cores](../voting/trials/backlogs-on-reserved-cores.md), but `tenfold-issuers` did not. Finding why takes a run with the load on another machine. |
| D57 | A replica's restart renews a registrar's allowance for uploads. | Some allowance must stay, since a blob is uploaded before its entry. It now [holds before the approval too](../registrar/bugs/unbounded-uploads-in-the-set-up.md). |

D61 was only ever a measurement. The figures now name their release, and the judge no longer keeps a copy of them.

## The contradictions

Most were a condition that one page had and another lacked, and each page now has it. These needed a decision.

- **A damaged header** stops a replica. It looks like a later version or another election, whose files must be left alone, so the promise now names the operator's step.
- **The code page's help** allowed another user of the registrar's machine. That guards the key, but the two then share processors, so we do not promise the same time for every answer there. The help now asks for another machine, as the promise does.
- **A mixer's snapshot** keeps its shuffle secret, and can still forget which list it decrypted. Both pages were right, about different things, and now say which.
- **The longest wait.** The judge's 68 s was the wait for devices alone. For a while its row named the grace period and the waits for a backlog too. That narrowed the promise, so it was undone. The specification's waits of up to an hour therefore still contradict it, and the README lists them as a known issue.

No test compares the pages' meanings. `TestDocsNameOnlyTestsThatExist` and `TestLinksBetweenPagesLeadSomewhere` check only their references.
