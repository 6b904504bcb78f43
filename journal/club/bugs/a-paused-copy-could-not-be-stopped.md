# A copy from before the opening could not be stopped

Found by a tester of a member's journey, a model.

**How it showed.** The officer had stopped the poll, and the club went on from a copy that was older than the opening. In the pause, `officer stop` and `officer end` said that the poll had not opened. After the pause, members could vote again.

**Cause.** A paused replica wrote no entry at all, and the log takes a stop only after the opening.

**Fix.** It writes the opening when that is due. Nobody can vote by that, since the issuer and the intake node do not run. A club of version 1 stays unopened, since it could otherwise repeat no strike.

**Test.** `TestACopyFromBeforeTheOpeningCanBeStopped`.
