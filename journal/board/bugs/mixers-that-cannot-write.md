# Mixers that could not write let four replicas begin an epoch that never stood

**How it showed.** A tester of the core filled the disks of three mixers, which the service unit then started again and again. Voting went on. Then one or two replicas restarted while another was away, and the poll halted until a disk was freed,
even with all five replicas up. Frozen disks did the same in a quiet poll. With those mixers killed, voting resumed within 2 s.

**Cause.** A witness gave its head from memory unless a write was hanging at that moment. Five heads let four replicas begin an epoch, in which nothing stands without five cosignatures.
Since [a restarted replica takes part in every exchange again](restarted-replica-sat-out-an-exchange.md), one restart was enough.

**Fix.** A witness counts towards an epoch only if its last write succeeded, and was less than a second ago. Otherwise it first stores its memory again. The four then go back into Raft, as they do when the mixers are down.
The status also no longer says of a mixer that has yet to answer that it holds another log.

**Test.** `TestWitnessAnswersASurveyOnlyIfItCanWrite` fails without the fix. The tester's two cases with full disks now resume in 3.5 s on real nodes.

**The first fix caused a halt,** which a tester of forks found. Such a witness gave no head at all, so five replicas that had restarted waited for it, though they need no cosignature. An issuer that restarts was denied in the same way.
The question now has two forms. A replica that is refused asks for the memory alone, and counts that answer for a restart and not for an epoch.
`TestWitnessedWitnessesThatCannotWriteVouchForARestartAndBackNoEpoch` fails without either half, and `TestFiveReplicasRestartThoughAMixerCannotWrite` shows it on real replicas.

**Cost.** Anyone who asks can make a witness write once a second, which it does anyway during a poll.
