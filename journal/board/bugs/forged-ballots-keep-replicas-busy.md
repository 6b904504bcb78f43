# Forged ballots from one replica kept all the others busy

**How it showed.** Behind 8 MiB of forged ballots from one follower, a voter waited 22 s, and the backlog could hold 32 times that. The review of the third release found it. Its prototype covered only a follower.

**Cause.** A leader ordered whatever a peer sent, and a follower took whatever a leader sent. Each forgery costs every replica a pairing.

**Fix.** Each replica has a share of 1.25 MiB among the batches that wait to be applied, the leader included. A follower takes at most six shares beyond what it or two peers have applied, and counts the time for which
its own proposals are shut out. So a leader that fills that room is deposed, and leaves little behind.

A limit on applied entries alone would not do. A liar can leave its forgeries uncommitted for the next leader, or show them as the best log at a restart. The limit therefore holds for appends and fetches alike. But the only holder of
a long log looks just like that liar, so at a restart the limit is lifted once a whole round of turns has failed, which includes the liar's.

**The fix caused a halt.** A tester of the count killed two replicas, and cut the link between the other two followers for a minute. The leader was elected again and again, and ordered a new share in each term. After the repair the
followers refused the end of that tail, without which nothing commits, so voting never resumed. A leader now counts the batches of earlier terms too. And a follower that refuses entries while it has none to apply takes one more share every 2 s,
so no tail can halt the board for good. `TestWitnessedThreeGoOnOnceTheLinkBetweenTheirFollowersIsMended` and `TestWitnessedThreeGoOnThoughTheirLeadersTailIsMoreThanTheShares` show the two.

**Tests.** `TestForgedBallotsFromAPeerDoNotKeepVotersWaiting`, `TestWitnessedALeadersForgedBallotsDoNotKeepVotersWaiting` with its three ways, `TestWitnessedALeaderKeepsToItsShare` and `TestWitnessedTwoCatchUpWithOneThatIsFarAhead`.

The first of those measured seconds, and failed once on a loaded machine. It now counts the checks that come before the voter's claim. On an overloaded machine its liar once found no leader to send to, so the liar now waits for one.

**Cost.** Each replica can have only 1.25 MiB of proposals on their way. A restart that must fetch more than 7.5 MiB of entries from a single holder takes about 20 s longer. Reports between replicas have one more field.
A lying follower can still add about 5 s of one core's work to each wait, and a lying leader six times that. Replicas cannot blame anyone for that much, since an honest one passes on a lying intake node's ballots unchecked.
