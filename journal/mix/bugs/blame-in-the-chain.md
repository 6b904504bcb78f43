# An honest mixer was moved, and a cheat was not named

**How it showed.** The review of the third release found the first, and a stress run the second. A mixer announced its output and took that back three times, and the next mixer was moved at once for its three abandoned attempts. In another run a mixer logged a wrong shuffle of a list whose maker
then died, and no checker could judge it.

**Cause.** Abandoned attempts counted as failures. A completion could be logged before the one that made its input.

**Fix.** Only wrong shuffles count. A mixer posts its completion only once its input is logged, and replicas sign for it no sooner, so a cheat cannot skip the wait. The rehearsal no longer needs a second check to find stranded cheats.
A shuffle at position 0 is exempt: if its input is not the ballots it can never join the chain, and it is not judged.

**Tests.** `TestAMixerIsNotMovedForAttemptsThatItsPredecessorSpoiled` and `TestAShuffleIsLoggedOnlyAfterItsInput`. The stress run's workload, which failed three times in three, now names the cheat three times in three.

**Cost.** The completions are logged one after another. Their lists still travel, and are checked, ahead of that.
