# A leader that ignored followers was never deposed

**How it showed.** A leader served two followers, sent nothing to the other two, and signed nothing. No receipt came in 100 s. The review of the third release found it. Later, the simulation's new watch on the promised
80 s showed that a leader could also keep a single follower out for good, in 4 of 600 seeds.

**Cause.** Only a follower complained, so a replica without a leader never did. And a deposal took two complaints, which a single victim cannot raise.

**Fix.** A replica complains once two others have followed a leader for 2 s while it has none. A follower seconds another's lone complaint after 20 s, or after 3 s if nothing comes to stand.
A liar could use that to change the leader, so the 20 s double each time that one replica's lone complaint deposes a different leader. The victim of one liar keeps its short wait.

**Seed 1010000,** which failed with the review's prototype, cannot be replayed, since a seed holds only for the code that it ran on. The review suspected a late complaint. There is such a fault: a replica that was left out in its turn
blamed the leader for it, and the others heard that complaint when they let it back in. `TestWitnessedAReplicaThatWasLeftOutDoesNotBlameTheLeader` shows it. I did not prove that it was that seed's cause.

**Wrong guess.** At first a follower seconded a complaint after 1 s without a checkpoint. That is an ordinary gap while three replicas sign with slow witnesses, and seed 2339 with a liar then lost an honest leader.

**Tests.** `TestVotingOutlastsALeaderThatIgnoresTwoFollowers`, `TestWitnessedALeaderThatIgnoresTwoFollowersIsDeposed`, `TestWitnessedALeaderCannotKeepOneFollowerOutForGood` and `TestWitnessedALiarsComplaintsChangeTheLeaderEverMoreRarely`.

**Cost.** A lying follower, or one with a bad link, now causes an election now and then: after 20 s, 20 s more, then 40 s, 80 s and so on. Two replicas that are slow to catch up can cause a few too.
