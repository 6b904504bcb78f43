# A mixer's deadline ran on while the board was out

**Who found it.** A tester of the core, a model, by reading.

**How it showed.** No mixer can log its shuffle during an outage. If that outlasted the deadline, the others voted to move an honest mixer as soon as the board was back. The record then named it as silent, and the later shuffles were made again. The slices were given up in the same way.

**Cause.** Both deadlines were measured on the machine's clock.

**Fix.** They now count only the time in which the mixer hears of commits. Those have certificates, so no liar can run the clock, and any one honest replica keeps it going.
A replica's health was the first choice, and was wrong: four replicas beside three dead mixers are healthy, and commit nothing. Starting the deadline again after each outage would let brief ones put it off for ever.

Mixers of a version 1 election hear of no commits, and keep the old clock.

**Test.** `TestAnOutageOfTheBoardCostsNoMixerItsTurn`.
