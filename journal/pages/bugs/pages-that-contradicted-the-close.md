# Pages that contradicted the close, a loss or a failed save

**Found by** a tester of the pages in Chromium, a model, who combined locks, reloads and failing requests with the new closing rule and the club's journal. Its own count from link to receipt was 5 screens and under 300 words.

| the page said | cause | now |
| --- | --- | --- |
| "The election must be held again", above "You can vote now" and a ballot | Only the words had changed when a loss began to end a club's election. They were also false after a loss that release 6 had declared, where the member must vote again. | The club's answer decides. Until it accepts the lost receipt, the page offers no ballot, and keeps handing the receipt in. |
| "Voting has closed", to a member whose page locked in the grace period | The locked page took the newcomer's heading. | "Voting is closing". |
| "No more ballots can be cast", to a member who was in time in another browser | A stamp stays in its browser. | In the grace period the page sends them back there. |
| "Voting was extended to" a later day, inside the warning of a stop | The warning listed every extension. | It lists none after a stop. |
| "A fault kept members from voting", on the results page, while ballots still arrived after the grace period | The page took every reason for a late close for a fault. | It does not say so of a backlog. |
| "Saved.", after a save whose answer was lost and then Undo, or after Save on a file that had gone | The editor took a failed save for one that had changed nothing. The next save then blamed another editor. | Nothing is called saved after a failed save, and the next one first reads the file. |

The tests' `shows` ignored capitals, so the casting screen's "your receipt" passed for the receipt. It now minds them.

**Tests.** `web/test/grace.test.ts`, `restore.test.ts` and `officer.test.ts`.
