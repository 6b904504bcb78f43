# The rehearsal could wait for ever for a pause

One random rehearsal hung while it paused a node. The program `hustings` replaces itself with `hustings-lab` for a faulty node, and Linux drops a stop signal that meets an `execve`. The rehearsal sent the signal once, and waited without a limit.

It now sends the signal again until the process has stopped or ended. `TestAPauseReturnsThoughTheNodeReplacesItself` pauses a process that replaces itself without end, and hung without the fix. The seed that first hung [has since passed](../random-rehearsals.md). The fix costs nothing.

The review of the third release reported it.
