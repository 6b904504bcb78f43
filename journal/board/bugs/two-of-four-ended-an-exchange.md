# Two of four ended an exchange, and the other two waited for good

**How it showed.** In the random seed 10012880 nothing stood for five minutes, with four honest replicas running. The run of 36,000 seeds with a liar on cd8ce37 found it.

**Cause.** Two of four ended an exchange. The other two found no log that would do, and took it that only the silent liar could help, so they asked for no turn.

**Fix.** They ask for one if any of the four has stopped waiting.

**Test.** A replay of the seed failed before. A later change to the messages gave every seed another course, so `TestAReplicaAsksForATurnIfAnotherHasEndedAnExchangeThatItCannot` took its place. It fails without the fix.

**The first fix covered only one reason to wait.** Seed 10225134, in a later run on 19f523c, halted for good in the same way. The two who had ended the exchange made more entries stand, so the other two took it that the log had been longer than any replica's.
One function now decides whether a turn could help, and it first asks whether any report is out of date. The same test has that case, which failed before.

**Cost.** A board that waits for an absent replica may take one turn in vain.
