# The night watch was silent when the poll did not open

**Found by** a tester of the operator's tools, a model. The opening time passed without `officer open`.

**Cause.** The watch looked only at the phase in which the officer has approved. The rule for Prometheus already had every phase before the poll.

**Fix and test.** The watch has them all too. `TestTheWatchTellsOfAPollThatHasNotOpened` failed before. An older test had left its status in the first phase, and now says that the poll is open.
