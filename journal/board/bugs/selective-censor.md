# A leader ordered only what was watched, or was slow on purpose

**How it showed.** Under one lying leader, 0 of 3,029 proposals came to stand. Another delayed each proposal by 1.95 s for ever. Neither was deposed. The review of the third release found both.

**Cause.** A follower watched one proposal at a time, and the leader could tell which from the repeats. The only limit was 2 s for that one.

**Fix.** A follower watches every proposal that it has sent, and sends again those that the leader has passed over. It also complains once its proposals have kept waiting more than 1 s for 5 s. That time doubles with each deposal,
so a board that is merely slow does not keep changing its leader.

**Tests.** `TestWitnessedACensorThatOrdersOnlyWhatIsWatchedIsDeposed` and `TestWitnessedALeaderThatIsSlowOnPurposeIsDeposed`.

**Cost.** A lying leader can still add up to 1 s to each wait. A board whose agreement takes more than 1 s for long changes its leader a few times.
