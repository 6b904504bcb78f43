# A club without its anchor cannot tell which copy it is

Two of these were known from the anchor's design. A reader of the bug reports, a model, suspected the third.

| how it shows | what was done | test that is expected to fail |
| --- | --- | --- |
| A moved folder that is started on two machines makes two elections. | Each start asks first, and the declaration gives the answer. Two wrong answers still make two elections. | `TestAMovedClubStartsOnOnlyOneMachine` |
| A whole folder whose anchor was deleted declares that ballots may be missing. | It loses nothing, and declares nothing if it had its result already. | `TestAWholeFolderNeedsNoAnchor` |
| A copy from before the close is counted after the result. The difference shows how the later ballots were marked. | The anchor notes the result, and such a copy then stops: `TestACopyDecryptsNoSecondList`. On a new machine there is only a warning. | `TestACopyOnANewMachineDecryptsNoSecondList` |

**Cause.** The latest folder and an old one can hold the very same bytes. What tells them apart happened elsewhere, and a club has no second machine to ask.

**What failed.** The backup folder could be a witness, but the guide has it locked away. The folder's own time of birth would show that it was never copied file by file, but a snapshot of its disk keeps that too, and would then start unasked. Taking the operator's word for any folder would let a standing `--yes` hide every loss.
