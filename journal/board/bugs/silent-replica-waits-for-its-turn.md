# A replica that fell silent had to wait for its turn

**How it showed.** Two of 55,000 random seeds with a liar, 7003773 and 6018360, missed the simulation's 25 s for all four honest replicas. Voting resumed after about 15 s, and one replica was out for 10 s more.

**Cause.** The liar fell silent after an exchange that only some had ended, so the four needed another. The turns went on by number and left out one honest replica after another, and with two out no exchange is possible.
At last three went on by themselves, and that choice was kept.

**Fix.** If exactly one replica is silent, a stalled replica wishes for that one's turn next. It does so once in each stall, since the silent one may be honest and dead, and the liar's turn must still come.
A liar cannot have its own turn skipped by this: it can make only itself silent, and no turn is taken beyond the one that honest replicas wish for.

**Tests.** A seed replays only on its own rules, so each is now a scenario: `TestWitnessedFourGoOnSoonThoughALiarFellSilentInARoundOfTurns` and `TestWitnessedFourGoOnSoonThoughTheSilentLiarsTurnHasJustFailed`. Both fail without the fix.

**Cost.** Beside a dead replica the liar's turn can come one turn later than the latest that it could before.

**Wrong guess.** My first scenario only cut the liar's links to two replicas. The other two then ended an exchange of five, and nothing went wrong.
