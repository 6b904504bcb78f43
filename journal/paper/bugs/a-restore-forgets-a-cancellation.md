# A restore forgets a cancellation that nobody repeats

Found by a developer, a model. It is still open.

**How it shows.** A letter is stolen, and its paper is cancelled after the club's copy was made. The club goes on from the copy, and its operator tells `club resume` that every cancellation has been repeated, though this one was not. `paper mark` opens the thief's envelope. It asks only if the member's later paper has come back too.

**Cause.** The cancellation was only in the lost book, and its new code only in the lost log. The anchor and the backup note how far those had got, but not whom they named. So `club resume` can ask about cancelled papers, as it does, but cannot name one.

| cure | why it was left |
| --- | --- |
| To note each cancellation in the anchor and the backup | It is the right cure wherever one of them survives. It needs a new stored list, which every registrar's process writes and two histories merge. That was too large for the time left, and was not tried. |
| To ask about every paper from before the copy | That is nearly every envelope, and nobody could tell the stolen one among them. |

**Test.** `TestAPaperThatWasCancelledAfterTheCopyIsNotOpened` is expected to fail.
