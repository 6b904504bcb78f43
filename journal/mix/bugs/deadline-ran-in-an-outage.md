# A mixer's deadline ran on while the board was out

**Who found it.** A tester of the core, a model, by reading.

**How it showed.** No mixer can log its shuffle during an outage. If that outlasted the deadline, the others voted to move an honest mixer as soon as the board was back. The record then named it as silent, and the later shuffles were made again. The slices were given up in the same way.

**Cause.** Both deadlines were measured on the machine's clock.

**Fix.** They now count only the time in which the mixer sees new blocks or checkpoints. Those have certificates, so no liar can run the clock, and any one honest replica keeps it going.
A replica's health was the first choice, and was wrong: four replicas beside three dead mixers are healthy, and commit nothing. Starting the deadline again after each outage would let brief ones put it off for ever.

Mixers of a version 1 election are no witnesses, and keep the old clock.

**A bug in the first fix.** It counted commits, which a mixer is shown only while its votes are needed. So on a whole board no deadline ran, and a silent mixer kept its turn for ever.
The tests' deadlines of 1 s hid that, since they ended within 3 s of the set-up's last commit. Another model saw one of them hang on a busy machine.

**Tests.** `TestAnOutageOfTheBoardCostsNoMixerItsTurn`, `TestADeadlineRunsOnAnIdleBoard`.
