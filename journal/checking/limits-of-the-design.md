# The limits that had no argument

We went through every limit in `docs/promises.md` that had no journal file of its own. One needed [a file and a test](../mix/a-fork-of-one-ballot.md). These are the rest. Each is an argument, and none had an attempt at a fix.

| limit | why it stays |
| --- | --- |
| Three issuers can void the election with more ballots than claims. | Three issuers can sign any credential, and blindness hides which ballots are theirs. The only other choice is to count the false ballots. They could also stop the poll by signing nothing. |
| One bad replica with three bad mixers can fork the log. | Voting must go on with three replicas and five mixers. Two sets of three replicas share one, and two sets of five mixers share three. Asking for six mixers raises that to five, but then the poll halts with two replicas and two mixers down. `receipt_quorum` 4 closes it. |
| Replicas can keep a strike or a reissue out of the log, and servers can refuse a member. | No party can prove that it sent a message which was ignored. One lying leader [is deposed](../board/bugs/selective-censor.md), and a device tries every node, so it takes enough nodes to halt the poll anyway. The sender has no receipt, and so knows. |
| The officer and all the registrars can withdraw a candidate or reword a motion, and one registrar can block that. | A candidate can die in a poll, so somebody must have this power, and no rule can see whether a change is fair. Fewer signatures make the abuse easier, and more make the blocking easier. Each change is public. |
| The officer can extend the poll without limit. | An outage has no bound, so a fixed limit would shut members out after a long one. A limit in the manifest would be a new feature, which the same officer would choose. |
| Any party can stop the set-up before the approval. | The keys need every mixer, since one honest mixer must be enough, and the roll needs every registrar. No vote exists yet, and the officer can make a new manifest without that party. |
| A lying replica can pause voting for up to 30 s at a time. | A leader that has crashed and one that only pretends to look the same, so nobody can be barred for it. Shorter timeouts would depose honest leaders under load. |
| Two replicas and three mixers down halt the poll. | Three replicas alone would let one liar fork the log, since two sets of three share only one. |
| A voter can prove how they voted, and their device sees the vote. | The device makes the encryption, so it knows the vote and the randomness that proves it. Hiding those needs another design, such as voting again in secret, and the brief demands that a second ballot is refused. |
| Every decrypted ballot is public, with its box. | Anyone must be able to recheck an STV count, and the brief has the mixers decrypt the shuffled ballots for that. |
| A quantum computer would open the ballots. | They are ElGamal ciphertexts in a public log. Another cipher needs other shuffle proofs, which is another design. |
| A club has every key on one machine. | That is what the command is for. A club that distrusts its operator needs the full set-up. |

**Shuffling does not take constant time.** This one is not impossible, only not done. The permutation decides which memory is read, and some of the arithmetic takes variable time. A neighbour on the same machine could learn from the caches, though we have not tried to.
Closing it needs an oblivious sort, whose steps grow as n log² n, and constant-time sums in the proof. Go also gives no way to wipe every copy of a secret. Neither was built or measured, and no test shows the leak.
