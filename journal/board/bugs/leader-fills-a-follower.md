# A leader filled a follower's memory, or kept it catching up for ever

**How it showed.** A follower held 25 times its backlog after 1 s. Another was still catching up after 5 minutes, under an honest later leader. The review of the third release found both.

**Cause.** Entries that were synced but not agreed counted towards no limit, nor did fetched ones. Any progress towards a goal renewed it.

**Fix.** Both kinds are bounded at the retained entries and three backlogs, and in most cases by the much smaller [shares](forged-ballots-keep-replicas-busy.md). A replica gives a goal up once two peers follow a later leader.

**Tests.** `TestWitnessedALeaderCannotFillAFollowersMemory` and `TestWitnessedALiarKeepsNoReplicaCatchingUpForGood`.

**Cost.** A replica that is catching up for more than 4 s asks for a new marker when the leader changes. The outer bound is 832 MiB, and was not lowered.
