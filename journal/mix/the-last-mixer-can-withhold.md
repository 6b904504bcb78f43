# A mixer can learn the result, and then withhold it

The fifth release [makes the officer choose](choosing-custodians.md), and names custodians by default. The two tests below went with that, since what is left is an assumption.

**How it shows.** The review of the third release described it. One mixer waits for the others' decryption shares, adds its own in private, and never gives them. It cannot change the result or the lot, and the record names it.
`TestNoMixerCanLearnTheResultAndThenWithholdIt` shows it, and is expected to fail. For the same reason, an election without custodians has no result if one mixer is lost with its backup.
`TestAnElectionWithoutCustodiansHasAResultWithoutALostMixer` shows that, and is expected to fail too.

**Why no fix is possible.** One honest mixer must be enough for secrecy, so all the others together must be unable to decrypt, and each mixer can block. In any order of messages there is a first one after which
some party can open the list. If that is the dishonest mixer, it stops there, and the honest ones can get no further without it. Committing to the shares first does not help, since it can refuse to open its commitment.
Releasing the shares a little at a time only limits how far ahead it is.

The way out is a party that can decrypt in its place, which is what custodians are, at the price that the promises state. An election without them has no remedy.
