# A second tester tries version 5's voting page

A tester who had not written the code used the real programs and Chromium at a phone's width, on clubs and on a cluster with two registrars. No vote was lost or changed.

## What broke

| fault | cause | fix |
| --- | --- | --- |
| A member presses Cast on a shared device and leaves, and the tab is frozen or the servers are down. Whoever wakes it gets the check code, or the whole review if a change has stopped the cast. | An absence was timed only while marks were on the screen, so one during the cast was forgotten. | One watch lasts for the whole visit. After an absence the cast still ends in its receipt, but without the code, and any screen with marks locks. |
| A member walks away from a receipt that is in view, and its check code stays for the next person. | Only a hidden tab locked. A receipt used to show nothing of the vote. | On a shared device, the page locks once the code has been shown for five minutes. |
| The new page said "Something went wrong" at every try, if release 4's page had left an unsent ballot in that browser. | The stored encryption gained a seed, and one without it was refused. | It is read, and gives no check code. A poll keeps its pinned page, so this needed a copy on disk or another host. |
| A declaration said that each ballot "marks exactly 2", and counted ballots with one mark. | Withdrawals lower the least number of marks, and the sentence did not say so. | It does now, also in the preview and in `hustings vote`. |

Locking at once after an absence during the cast would have been simpler, but a member whose phone slept through an outage would have had to use their letter again for the receipt.
A member who was away has no check code either way, so a dishonest page gains no new excuse. A review that is left in view still does not lock.

## What held

- **Changes.** A withdrawal before Cast, after a claim whose answer was lost, and after the ballot had left, on the page. One in the command's pause, and one after the officer's stop, which gave an early claimer more time.
- **The check** showed the confirmed marks after two tabs, a closed tab, a reload, a withdrawal, a quick vote and a recovery code, and after the count. An exported check link worked for a weighted class, on the page and with `hustings check`. Another member's code failed, and so did another class.
- **Release 4's page,** in a club that release 4 began and release 5 went on with: a tab that stayed open across the upgrade, an unsent ballot, and a withdrawal before and during a cast. The result had the eight ballots as cast.
- **Release 4 had the faults that were reported.** It called equal choices different, blamed the member's connection for an outage, and gave no warning of a box with few ballots.
- **Counts.** The union's and the building society's examples gave the results that the tester had worked out, with withdrawals in both.
- **The board page** was right about an altered receipt, and about a mixer that was down in an election without custodians.

## The tests that replaced the recall's

Most of the deleted tests were of the recall itself, or of asking replicas before each try, and have nothing left to test. Two cases that can still happen had lost their test, and are in `web/test/changes.test.ts` again:
a ballot that was saved unknown to its member before a change, and marks that differ only by a withdrawn candidate. Both passed. No test now has a second member vote in the first one's tab across a hidden change.

Not tried: a check link from a mail or from two real registrars' letters, and scanning a printed square.
