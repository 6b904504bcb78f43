# A forked board can have honest mixers decrypt a poll of one ballot (open)

**How it shows.** A board that can fork shows the honest mixers a branch that closes after one member's ballot. They shuffle and decrypt it, and that vote is public. The promises had this as a limit, with no argument and no known issue, which a reading of those limits found.
`TestAMixerDecryptsNoForkThatHoldsOneBallot` shows it, and is expected to fail.

**Why no fix is possible.** Take two histories. In one, a single member votes in a real poll, and it must be counted. In the other many vote, and the mixer is shown only a branch with the first ballot.
If every party that the mixer hears is corrupt, it gets the same messages in both, so it decrypts in both. The brief's promise assumes no honest party but that mixer.

We looked for gaps in that argument.

- A least number of ballots does not help. Corrupt members, or three issuers, fill the branch with votes that they know, and an honest small poll would get no result.
- Asking every replica, issuer and mixer before decrypting would catch a fork by two replicas while an honest party that holds the real log is in reach. But a result is promised with two replicas down, so their silence must not stop it, and those who fork the log have already [kept the two sides apart](../board/two-bad-replicas.md). We did not build it.
- A person who compares the number of ballots with a source outside the servers would work, and custodians are asked to. Asking that of seven operators would make every count wait for all of them.

**What limits the harm.** Each mixer pins the list that it decrypts, so it then refuses the real poll. The attack works once, costs the election its result, and leaves two signed logs. [A restore from a backup](restored-mixer-decrypts-twice.md) takes that away.
