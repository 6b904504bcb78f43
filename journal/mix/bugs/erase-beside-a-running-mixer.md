# `mixer erase` reported success beside a running mixer

**Found by** a tester of the operator's tools, a model. The mixer ran with `--data` on another disk, and `erase` was given without it.

**Cause.** It looked for a running mixer by locking `data`, which it created.

**Fix.** A mixer holds a lock in its key folder too, and `erase` refuses a data folder that does not exist.

**Test.** `TestEraseFindsAMixerThatRunsWithAnotherDataFolder`, which failed before.
