# A quiet poll stayed open for over 150 s after the issuers had been cut off

This bug was open in the fourth release. [Its cause](absences-added-up.md) was found and fixed later.

**How it showed.** The judge found it, in one run of `unseen-issuers` on 7e2f326. No issuer could call the board for 35 s across the closing time. Both members got receipts. But 150 s after the repair no replica had signed the last call, and the run ended with no result.
The status said that members could vote, and that the last call would follow a grace period without an outage. Every earlier finished run of the scenario had held, one of them with [its present set-up](../../testing/trials/judge-runs.md#a-race-in-the-set-up-of-two-scenarios).

**What is known.** The wait after such a cut is 43 s. Any further break of over a second within that wait begins it again, for up to 68 s. Three issuers had readings of the log time out between 28 s and 160 s after the repair, which would fit connections that the cut had left dead.
The nodes' one core was also full for 37% of the run. Either could have caused such breaks, but a replica logs no outage, so I cannot show that there were any.

**Why it is open.** It was found after the last change to the code. No fix was tried, and the scenario was not run again. The officer's `end` should close such a poll, but that was not tried here.

**Test.** Only the judge's scenario shows it, and not every time.
