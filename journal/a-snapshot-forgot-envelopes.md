# A snapshot forgot envelopes

**Found by.** It was a known limit of 5.0.0, which a tester of the registrar, a model, reproduced.

**How it showed.** With `keys/` and `roll/` taken back together, three of five envelopes were lost. `roll accept-copy` said that the folder had all its changes.

**Cause.** The count of envelopes went back with the machine.

**Fix.** The last `paper mark` asks for a hand count before it shows its own total, and stops if they differ. That also catches a bureau's file that nobody was given. If `roll accept-copy` finds nothing amiss, it asks whether there was a snapshot, and then nothing is recorded or marked until `paper numbered`.

**Test.** `TestReleasedEnvelopesAndKeyedPapersAreAllCounted` and `TestReleasedPracticeKeyingDoesNotCount`.

**A limit.** A script that gives `--yes` without `--counted` vouches for the total itself.

**Not chosen.** A count on the log would make the desk need the board, and goes back with a club.
