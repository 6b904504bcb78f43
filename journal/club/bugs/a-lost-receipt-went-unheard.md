# A lost receipt did not reach the club, or told it nothing

Testers of the latest fixes and of a member's journey, both models, found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One request was dropped, and the page erased the only proof of a loss. | It passed over every failure to hand the receipt in. | The wallet keeps the receipt until the club says `ok`, and nothing is claimed or cast before that. | `restore.test.ts` |
| A member checked a lost receipt, and the club never learned of it. | Only voting handed it in. | The results page and `hustings receipt` do too. | `TestCheckingALostReceiptShowsASnapshot` |
| A club that had declared one loss passed over the next, if a move or a lost restore had changed the key. A struck member voted, and the election was void. | Any key but the present one was taken for an earlier one. | The folder notes how many of its keys a loss has covered, and whether it knows of a history with other keys. | `TestAReceiptShowsASnapshotAfterADeclaredLoss` |
| A member who had erased their wallet was told that their lost ballot was saved. | The screen for a used code took no account of restores. | After one, it asks them to check their receipt. | `restore.test.ts` |
| A paused club's results page called ballots with receipts safe. | It took the pause for an outage of some servers. | A club's page leaves that text out. | `restore.test.ts` |

**Wrong guesses.** I first read from the log which restore went with a loss, but the two entries come in either order. I then compared the receipt's time with the loss's, but a club's receipt has no cosignature, and so no time.

**A limit.** A ballot does not name its key, so all keys that the log lacks look alike. They pause the club once. To pause for each would let one old receipt stop the poll again and again. A further such loss gets no pause, though the declaration already says that ballots may be missing.

Two cures were weighed and left. To change the key once for each such receipt would restart the club for every member of a lost history, as with any copy from before a move. A receipt's proof dates the fork only if no hash in it covers both the last restore and a lost entry. A whole cure needs the receipt or its wallet to name its restore, which changes a format.

A later reading found no small cure either, and wrote no code. To remember each receipt that has paused the club would end the repeats, but every member of one lost history would still stop the poll until the operator came. A receipt's index rules out a new loss only if it is before the last restore, and a lost history is usually the longer. `TestEveryLostHistoryPausesAClub` is expected to fail.
