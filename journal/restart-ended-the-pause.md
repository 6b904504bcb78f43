# Restarting a paused club with its usual `--yes` ended the pause

**Found by** a tester of the fixes for restored clubs, a model. A struck member and a stolen code then voted.

**Cause.** Any start's `--yes` was read as "there is nothing to repeat".

**Fix and test.** It counts only in the start that uses the name of `--accept-risk`. `TestAUsualYesDoesNotEndAPause` never ended before.
