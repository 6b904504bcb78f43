# A mixer that did nothing kept its turn for 60 hours

**How it showed.** The review of the third release found it. A mixer only had to report traffic, and the others' clocks stood for 60 hours at 6 million ballots. Any party could do the same for every mixer by asking the judges for small chunks.

**Cause.** The clock stood on a mixer's own word, and on the judge's own traffic, so that a link of 256 kbit/s would not be taken for silence.

**Fix.** Every replica and mixer counts the bytes of chunks and of the log that it exchanges with each mixer. A judge believes only as many bytes as the mixer reports and the other nodes have seen.
So the mixer's word is not enough, and nor is anyone else's. The judge's own traffic no longer counts: a slow judge sees a turn begin late, and waits for the verdict on any shuffle that is logged.
The clock stands for no longer than the log and four lists take at that rate.

**Tests.** `TestAMixerThatDoesNothingLosesItsTurnWithinAFewDeadlines` failed without the fix. `TestOthersAloneCannotKeepAMixersTurn`, `TestAMixerThatOthersSeeMovingDataKeepsItsTurn` and
`TestAReplicaVouchesForWhatItFetchesFromAMixer` keep the fix from going too far, or from giving the same power to the other nodes.

**Cost.** While it waits, each mixer asks every node for its counts every 2 to 30 s, by the deadline.

**What remains open.** A mixer that really downloads, or that has one replica or mixer lie for it, still keeps its turn: about 84 hours at 6 million, of which 58 are for the log. It was half of that until [a real narrow link](narrow-link-overhead.md) proved to need the time.
Others see the same bytes from it as from an honest mixer that has lost its disk on a narrow link, and that one is promised its turn. `TestAMixerThatOnlyDownloadsLosesItsTurnWithinAFewDeadlines` is
expected to fail, and is the exact opposite of the test of that promise. The harm is small, since a mixer can hold up the count for longer by not decrypting, and custodians need not wait for either.

**What we did not take.** A cap of three deadlines is simpler, but drops the promise. Counting only a mixer's input and output would leave 14 hours, but a narrow link is hours behind the log at the close.

## The traffic clock is gone

The fifth release takes the simpler road after all. Nobody can tell a narrow link from a mixer that only downloads, so the count of bytes bought a slow mixer its place in the order, at the price of 84 hours for a cheat.
A place in the order is worth little: a moved mixer still shuffles. So the deadline is plain again, and doubles at each move. The doubling used to stop at 64 times, and two mixers that each needed more would have displaced each other for ever. It now stops at a year.

That deleted about 250 lines, the paths `/progress` and `/traffic`, and every mixer's questions to twelve nodes while it waits. The mixer's own count of bytes stays as a metric, for its operator.
`TestDownloadsKeepNoTurn` is the test that was expected to fail, and `TestTwoSlowMixersFinish` shows the doubling at work. The cost is that a slow mixer may repeat a shuffle, and that one which is late with its slice makes all publish their shares in full.
