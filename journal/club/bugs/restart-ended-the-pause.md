# A usual `--yes` ended a club's pause

Found by a tester of the club's fixes, a model.

**How it showed.** A paused club was restarted with its usual command, which had `--yes`. Voting opened, and a struck member and a stolen code both voted.

**Cause.** `--yes` was taken to say that there was nothing to repeat.

**Fix.** At first it counted only in the start that accepted the risk. But an operator adds `--accept-risk` to the usual command, so that start has it too. Now only `club resume` ends a pause, which costs a script one more command.

**Test.** `TestARestoredClubWaitsForItsOperator`.
