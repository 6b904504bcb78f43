# A liar and a partition together split the log

**How it showed.** Two pairs of honest replicas could not hear each other, and the liar reached both. Each pair took the other for dead, and signed its own branch with the liar as the third. The liar gave one branch to four
witnesses and the other to three, so neither stood. Only `--resolve-split --accept-risk` helped, which can lose receipts. The review of the third release found it in 3 of 12,000 seeds, and the judge's `twin-split-4` on real processes.

**Cause.** A replica's signature could make a checkpoint stand at once, so no replica could ever take one back. Nobody could tell whether either branch stood, with signatures that only the liar had seen.

**Fix.** What only three agree on is signed provisionally, and as a checkpoint only once five witnesses have backed it. Replicas whose logs conflict retreat to their last checkpoint. That much is the review's proposal.
It was not enough, for four reasons.

1. One pair can sign a checkpoint that four held, just before the partition, and the other pair can then get a backing. Neither may retreat. So a replica also leaves its checkpoint for a backing of the same or a later round.
2. A replica that does so must keep the part that both branches share, since that may stand. Waiting for the winner's entries would let the liar show a backing that nobody serves. So it downloads them first, and a
   provisional head names its place in the Raft log, from which the replica goes on.
3. The review would have a witness drop a provisional head for one that four replicas signed. An old head of that kind could then be replayed, and three honest replicas could not move the witnesses. So heads have rounds, and a witness
   keeps its last checkpoint as a lock that only a later backing overrules, as in Tendermint and HotStuff. A witness must also see a checkpoint's backing, or the liar could lock it on a dead branch.
4. A provisional signature may be part of a backing that the signer never saw. So after a retreat it signs only in a later round.

docs/replication.md has the rules, and the argument that they are safe. That argument was not checked by a machine, or by anyone but its author.

**Wrong guesses.** I first tried to have the witnesses agree before a batch is applied, so that nothing would have to be undone. Every version of that needed Raft to keep entries which it may overwrite.
I took the round from the replica's term, but a liar can copy a later restart entry into an older branch, so it now comes from the log as well. In the simulation, a replica that had retreated could not apply anything, because it waited for the one
that the exchange had passed over. Replicas bound themselves to entries that they were not yet allowed to sign, and ended up on three branches. And two that had restored a snapshot swapped positions with the others without end.

**The fix caused two halts.** A tester of forks took one replica and three mixers down, and cut one link between two followers. Each end heard only three replicas agree, so it never signed a checkpoint. A replica now also takes that from two peers
in the same term. `TestWitnessedFourGoOnWithoutWitnessesThoughOneLinkIsCut` shows it. If only the leader hears four, voting now needs the mixers, since the followers cannot tell that from the liar's partition.

The same tester took two replicas down and made the fifth mixer slow. A follower took over while the leader still waited, and had the fast witnesses cosign a longer provisional head. Those then refused the leader's checkpoint, and the
leader spoiled the follower's in turn, for up to 22 s. A witness now cosigns a backed checkpoint that its head of the same round has passed. `TestWitnessedThreeGoOnThoughTheFifthWitnessIsSlow` shows it.

**Tests.** `TestWitnessedALiarAndAPartitionLeaveNoSplit`, whose case of four against three failed before, `TestWitnessedAPairLeavesAFirmBranchForABackedOne`, and on real replicas `TestASplitByALiarAndAPartitionEndsWithNoOperator` and
`TestAPairLeavesItsCheckpointForABranchThatIsBacked`. `TestRandomLiesInPartitionsLeaveNoSplit` aims at splits, and needed the operators in 3 of 300 seeds before the fix. The judge's `twin-split-4` now holds.
The test of a split that ended once the liar was barred is gone, with that rule, since such a split can no longer arise.

**Cost.** With two replicas down, a receipt takes two calls to the witnesses where it took one, and one more sync at each replica. I did not measure that. Each step is signed twice. Replicas and mixers must be upgraded together.
A replica has a new file, `pledge.json`, and a witness's file can hold three notes, which an earlier release would take for damage. The record's rules are unchanged, so polls of versions 2 and 3 gain too.
A replica that leaves a branch copies its log and restarts, which in a large poll takes longer than the promised 30 s.

**`--resolve-split`** is refused in an election of version 4 on five or seven replicas (`TestResolvingASplitIsRefusedWhereSplitsEndByThemselves`). No earlier release can have run such an election, so every split ends by itself,
and the flag could only lose receipts: it lets four witnesses stand for five. That test and `TestOnlySmallBoardsAndOlderElectionsMayResolveASplit` both fail without the refusal. The runbook's steps that moved folders and deleted a witness's head are gone.

Its code stays, for two kinds of election. A board of four or six cannot restart without a replica, and on one of three nothing shows that every split ends. An election of version 2 or 3 may hold a split that an earlier release left, in which both branches were signed as checkpoints.
A replica cannot tell reliably which release left a split, since the pair may have gone on with the liar after the upgrade. Refusing there could halt such a poll for good, so it takes `--accept-risk` as before, and the status names the flag only in those elections.

**With `receipt_quorum` 4,** a tester of forks left one replica alone on a branch, and the split never ended. The other three went on without it, but a backing then takes four, so it could never leave. The simulation had only ever run a bare majority,
and I had just refused the flag there. Three now go on past a fourth only if they are enough to sign, and otherwise all retreat. `TestWitnessedASplitOfThreeAgainstOneEndsThoughReceiptsNeedFour` failed before.
A split could still last there if [both sides had signed their branch as a checkpoint](quorum-of-four-split-for-good.md), so the flag is allowed with any quorum above a majority.
With the simulation's quorum set to four by hand, 300 seeds aimed at splits passed. Of 600 with a liar none forked or split, and seed 433 met [another bug](retreated-replica-never-signed-again.md).
