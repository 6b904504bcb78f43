# A mixer that restarted after a cheat threw away its good attempt

**How it showed.** A tester of the core had one mixer log a wrong shuffle and then a good one, and killed a later mixer just after its output. In two of three runs that mixer abandoned its attempt as it started, and shuffled from scratch. The result was right.

**Cause.** A mixer remembers only the shuffles that passed. After a start it took the wrong one to be valid until it had checked it again, so its own attempt seemed to have the wrong input.

**Fix.** If an attempt from an earlier run does not fit the chain, the mixer now waits until it does, or until no shuffle in the chain is unchecked. That also covers a cheat that was moved, whose wrong shuffle changes the order.

**Test.** `TestAMixerThatRestartsAfterACheatKeepsItsAttempt` failed in three of three runs without the fix.

**Cost.** After a restart, such a mixer waits for one more check of the wrong shuffle.

**What we did not take.** Remembering rejections would make a verdict from faulty memory last, and would not help a mixer that has lost its data folder.
