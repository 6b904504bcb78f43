# A held result never came after a short cut, or a late signer

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** A cut of a few seconds at the meeting's time ended every waiting command. The officer's also gave up after ten minutes.

**Cause.** They returned their first error, under one limit of time.

**Fix.** `paper.Vigil` tries until the papers are signed for or replaced, and prints each new obstacle. `--wait` bounds only one try. It also reconciles once a minute before the time, so a late envelope shows early.

**Test.** `TestAVigilOutlastsACutAndALateSigner` fails without the retry.

**Not built.** If a signer's own command is killed, it must be given again. A club's process could publish stored papers in its place. But the votes would then lie in its folder before the meeting, and an old copy of that would publish uncorrected papers by itself.
