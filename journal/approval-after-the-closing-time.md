# `officer open` approved a poll whose closing time had passed

**How it showed.** A tester of the operator's tools found it. The command gave no warning, and the poll closed seconds later with no ballot.

**Cause and fix.** Nothing compared the closing time with the clock. The command now refuses, and says to extend first.

**Test.** `TestAPollIsNotApprovedAfterItsClosingTime` tests the comparison alone, and not the command.

**What is left.** A club that is first started, or goes on with its set-up, after its closing time does not make this check.
