# A hand count was ignored

**Found by.** A tester of the paper fixes, a model.

**How it showed.** A snapshot had lost every envelope. Each registrar gave `--counted 3`, and none objected.

**Cause.** The count was compared only once every other registrar had checked some row, and there were no rows.

**Fix.** A count that is given is always compared, and one is asked for if there is no envelope.

**Test.** `TestReleasedPracticeKeyingDoesNotCount`.
