# A replica gave up on the witnesses before they could answer

**How it showed.** I found it in a run of 100,000 seeds with a liar. Seed 10796995 ended with "the log has split, and the operators are needed". That verdict is given to any split that outlasts the 30 s.
The operators were not needed: when the run was continued, voting resumed 37 s after the network was mended. Nothing forked, and no receipt was lost.

**Cause.** The liar had put two pairs on different branches while the network parted the honest replicas. Only an exchange of all four ends such a split, and the liar's turn should have brought one.
But the liar fell silent while one replica was waiting. That begins a new survey of the witnesses, which at first has no answers. The replica measured their silence from the start of its wait, so it took them to be down at once, and joined no exchange for 3.5 s.
It thus sat out the liar's turn, and the four had to wait for most of another round. The split needs a partition, and the early giving up does not. It came with 88a0f3b, and owes nothing to the doubted snapshots: the seed restores none.

**Fix.** The witnesses' half second counts from the start of the present survey. The seed now resumes in 8 s.

**Test.** `TestAReplicaGivesTheWitnessesTimeToAnswerAfterAPeerFallsSilent` failed before, and has a planted bug.

**Cost.** If the witnesses really are down, a replica goes back into Raft up to half a second later after a peer falls silent.
