# A stand-in waits for a dead site in every box

**Who found it.** A tester of the clients' history, a model.

**How it showed.** With a site that drops packets, each box took 30 s in place of 5.

**The cause.** Each upload forgets which replicas have failed, and each comparison with the mixers waits for the lost one.

**The fix.** None yet, for want of time. It only delays the result.

**Test.** None.
