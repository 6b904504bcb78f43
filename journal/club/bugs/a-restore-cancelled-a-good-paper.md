# A club's restore cancelled a good paper

Found by a tester of the latest fixes, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A repeated cancellation set aside the paper that had followed the first one, and nobody was asked. | The copy had replaced the code once more than the lost machine, and versions were compared across the two. | A cancellation ends only versions that this history has published. A person decides about a lost machine's. | `TestARepeatedCancellationSparesThePaperThatFollowedIt` |
| The latest list cancelled a paper that the operator had kept with `--keep-papers`. | The paused club imports that list itself, and the choice was lost. | That import leaves such papers to a person. | `TestARestoreCancelsNoPaperThatTheLostMachineKept` |
| Each restart of a paused club erased the papers that were keyed in the pause. | They were forgotten at every start until the resume. | They are forgotten once for each restore. | `TestAClubsCopyKeepsNoKeyedPaper` |
| A restored club took a strike after the stop, and still opened that member's paper. | Any restored book could repeat a strike, which only one that is behind its log needs. | A club refuses it, and its guide puts the stop last. | `TestARestoredClubTakesNoStrikeAfterTheStop` |

**Cost.** After a restore, `paper mark` may ask about more envelopes.
