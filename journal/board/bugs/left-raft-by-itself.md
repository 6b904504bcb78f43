# Replicas that had never stopped waited for a restart that could not come

**How it showed.** In three ways, none with a liar.

- One link to the leader failed for 5 s, and then two replicas died. The other three never went on. The review of the third release found that.
- With one replica and three mixers down, two disks stalled for 10 s. The four waited for the mixers for good. A tester of the core found that, after the first fix.
- Two followers lost all packets of more than 1,400 bytes. The healthy three gave no receipt for as long as that lasted. The same tester found it.

**Cause.** A stalled replica leaves Raft, and only a marker or an exchange of four let it back, as if it had restarted. In the third case the two still heard heartbeats, so the others also waited for their agreement.

**Fix.** A replica that has forgotten nothing goes back into Raft, for which it was merely cut off. It does so when no exchange is possible, or when one has waited 2 s for witnesses or for a replica that takes no part.
A follower that gets no entries for 1 s, while two others do, says that it is not following.

**Wrong guesses.** The first fix went back only if too few replicas were heard. The second gave an exchange up for 3.5 s whatever happened, and so a replica could miss the liar's own turn. A new turn now ends that pause, unless the witnesses were the cause.
A replica that had gone back joined as soon as any dummy batch was agreed, which could be an old one. It now waits for one that holds its nonce.

A tester of forks found that the second case returned if the mixers' disks hung. They gave their heads from memory, so the four began an epoch, and then could get no cosignature. A witness whose write has hung for 2 s now refuses that
question (`TestWitnessWhoseDiskHangsDoesNotAnswerASurvey`).

That left [mixers whose writes fail at once](mixers-that-cannot-write.md), or that fail between the question and the cosignature. No better question could close the second gap, so the four now begin no epoch unless they need one.
An epoch shuts out what only the absent replica and stale ones held. If none of the four has restarted and all are on one branch, there is nothing of the kind.
They then go on without asking the witnesses. `TestWitnessedFourGoOnThoughTheWitnessesFailJustAfterAnExchange` failed before.
The gap is still open if one of the four has just restarted, and `TestWitnessedFourGoOnThoughOneRestartsInAnExchangeAndTheWitnessesThenFail` is expected to fail. I let that one wait for a marker, which [caused a worse halt](restarted-replica-sat-out-an-exchange.md).
If [two have restarted](../two-restarts-beside-a-dead-replica.md), the four still need the mixers.

A tester of the core found one more way, with one replica dead and no liar. The leader died within a second of an exchange, and the other three took its tail as their goal. Nobody could serve that, and having a goal
counted as having forgotten, so they waited for a fourth. The cure for a liar's [false goal](liar-beside-a-dead-replica.md) ends this too, after 4 s. `TestWitnessedThreeGoOnThoughTheHolderOfTheirGoalHasDied` shows it.

**That cure widened another halt,** which a tester of forks found. Four began an epoch, and one of them was cut off before it had entered it, so it went back to its old term. When two of the others later died, only one of the three
that were left knew the epoch, and nobody took its term without a second opinion. By reading, the same could happen before if the cut came a moment earlier. A replica that hears just a bare majority and has no leader now takes
one new epoch on a single word. A liar can use that only while two others are out of a replica's reach, and [only within a limit](two-missed-epochs.md). The new epoch signs nothing until five witnesses have cosigned it.
`TestWitnessedThreeGoOnThoughOnlyOneOfThemIsInTheLatestEpoch` shows it.

**Tests.** `TestWitnessedThreeGoOnThoughOneHadLostItsLinkToTheLeader`, `TestWitnessedFourOutlastAStallOfTheirDisksWithoutWitnesses` and `TestWitnessedThreeGoOnThoughTwoAreHeardAndCannotHear`.

**Cost.** An exchange whose witnesses take more than 2 s to answer is tried again a turn later. Two followers that get no entries still pause voting for 2 to 4 s.
