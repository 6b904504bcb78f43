# The command paused an early claimer in the grace period

**How it showed.** A member who had claimed early ran `hustings vote` late in the grace period. It waited for up to 15 s before the cast, and the poll closed meanwhile. The page did not wait.

**The cause.** The pause hides which claim a cast follows, and the wallet made it even when it had just sent no claim.

**The fix.** The wallet reads the poll's entries anyway, and from the last call on it skips the pause if it already held the credential. The fix has no cost.

**Test.** `TestAnEarlyClaimerDoesNotPauseInTheGracePeriod`.

The review of the third release reported it.
