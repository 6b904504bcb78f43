# Small faults of the results page

**Found by** a tester of the pages, a model.

| fault | cause | fix |
| --- | --- | --- |
| A receipt's check said "cannot reach the servers" after they were back. | It asked once. | It asks until it has an answer. |
| "Members can vote now" stood unexplained for 26 s after the closing time. | The last call waits for claims that are on their way. | The page says so. |
| A club's page said that nobody could open the ballots before a hold ended. | Its owner has every key. | The page says so. |
| A hold was shown as earlier than an extended close. | The page showed it whenever the count waited, as for papers. | It is left out. |

In the declaration, the names of the mixers and custodians also ran into the next sentence. They now end with a full stop.

**Tests.** The first of `web/test/vote.test.ts`, and the last two of `web/test/paper.test.ts`.
