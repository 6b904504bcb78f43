# A wiped replica does not catch up over a narrow link

This is open, and no fix was tried. A tester of the core started a wiped replica behind 2 Mbit/s. After 80 s it had received a log of 4.7 MB four times over, and had not joined. At 30 Mbit/s it joined within 5 s. Nothing is lost.

**Causes.** A restore asks for 16 ranges at once, gives each 5 s however well it moves, and drops all that it has after any failure. A fetch of Raft entries asks another peer after 0.5 s, and drops the answer of the one before.

**Why it is open.** Both limits also bound how long a liar that drips its answers can keep a replica out, so simply lifting them would break the promised 80 s.
A restore could ask for fewer ranges at once after a failure, and a fetch could wait longer after each whole round of peers has failed. The second is a change to the rules, and needs the random runs.

**Test.** `TestWitnessedAWipedReplicaCatchesUpOverANarrowLink` shows the second cause, and is expected to fail. The first has no test.

**Closed in the fifth release.** Catching up now has no time limit, and [a real replica did it over 2 Mbit/s](../trials/hotstuff-linking.md#long-logs). That test went with Raft.
