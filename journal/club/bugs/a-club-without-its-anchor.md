# A club without its anchor could not tell which copy it was

Three of these were known from the anchor's design. A reader of the bug reports, a model, suspected the second count.

**Cause.** The latest folder and an old one can hold the very same bytes. What tells them apart happened elsewhere, and the club asked only its anchor.

| how it showed | fix | test |
| --- | --- | --- |
| A moved folder that was started on two machines made two elections. | A club does not start while another copy answers at its URL, or if the backup's copy of the anchor shows another start. | `TestAMovedClubStartsOnOnlyOneMachine` |
| A machine that was taken for dead found its URL healthy, through its successor, so nothing kept it from a result of its own. | It holds its poll open while the URL leads to another start. | `TestAClubThatHasLostItsURLDoesNotClose` |
| A club whose anchor was deleted stopped, and then declared a loss. | A running club knows that it is the latest, and writes the anchor again. | `TestARunningClubOutlivesItsAnchor` |
| A copy was counted after the result. The difference showed how the later ballots were marked. | The anchor and the backup both note the result. | `TestACopyDecryptsNoSecondList`, `TestACopyOnANewMachineDecryptsNoSecondList` |
| A snapshot of the whole disk started unasked, and the page called its lost ballots saved. | The backup shows it. So does the first member who comes back to a lost ballot: their device hands in the receipt, and the club pauses, changes its key and declares the loss. | `TestTheBackupShowsASnapshot`, `TestAMembersReceiptShowsASnapshot`, `TestAReceiptAfterTheResultIsDeclaredOnce`, `restore.test.ts` |

Only a receipt under the present key pauses the club, so each loss does that once. The cost is a request to its own URL and at most one write to the backup each second, and up to 2 s at a start if the URL is silent.

## What no design can mend

Take a copy *C*. In one history the club stops at *C*. In another it goes on, takes ballots, perhaps declares, and stops, while the backup is unplugged. Then *C* is started on a new machine, or as a snapshot of the old one. Every byte that it can read is the same in both histories, and nothing answers at the URL. It cannot call members, and a rule that waited for them would wait for ever in the first history. So it acts alike in both. If it goes on, the second history loses ballots, has two elections or has two counts. If it refuses or declares a loss, it does that to a whole folder in the first, and for a snapshot that means at every restart.

So a start with an anchor goes on, a moved folder goes on at its operator's word, and any other declares that it was not shown to be the latest. Only storage that takes every checkpoint and never goes back separates the two histories, which is what `--anchor` is for. Until a snapshot is noticed, a credential from after it can still void the election or give a second vote.

`TestASnapshotThatLeftNoTraceIsNoticed`, `TestATwinThatLeftNoTraceIsNoticed`, `TestAResultThatLeftNoTraceIsNoticed` and `TestAWholeFolderNeedsNoAnchor` are expected to fail.

| what lost | why |
| --- | --- |
| The backup as proof that a folder is the latest | One that was unplugged when the copy was made agrees with that copy. |
| The folder's own time of birth | A snapshot of its disk keeps that too. |
| A token in the backup, which a moved folder's first start uses up | A start without the backup needs some way on, and leaves the token for its twin. |
| A second anchor beside the folder | It goes back with a snapshot of that disk, which a missing first anchor now shows. |
| The operator's word for any folder | A standing `--yes` would hide every loss. |
| Taking a ballot beyond the claims as a sign of a snapshot | Lost credentials first use up others' claims, so the ballot that shows it may be an honest member's, who would then be refused for good. |
