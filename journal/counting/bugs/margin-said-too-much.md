# The declaration said that unused credentials were enough, which was not proved

**How it showed.** A reading of the fix to the STV margin found it. The declaration said that unused credentials were "ENOUGH" to change a result, and that "as few as" the margin's ballots could have done so. The board page and the second checker said the like.

**Cause.** A margin is a lower bound. It takes each ballot to be the heaviest and on the side that does the most, and in STV it is the distance to a changed stage. Falling short of it proves "too few". Reaching it proves nothing.
For example, the bound counts a heavy society as if it had voted for the winner. If it voted for the loser, changing its ballot cannot help.

**Fix.** Each report now says that no fewer ballots could have changed the outcome, that it may take more, and that unused credentials are too few or may have been enough. No number changed.

**Tests.** The expected texts in `internal/party/officer/results` and in `TestAFederationsElection`.

**Cost.** Where the bound is exact, as for a motion with equal weights, the report says less than it could.
