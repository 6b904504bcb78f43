# A stand-in waited for a dead site in every box

**Who found it.** A tester of the clients' history, a model.

**How it showed.** With a site that drops packets, each box took 30 s in place of 5.

**The cause.** Each upload forgot which replicas had failed, and each comparison with the mixers waited for the lost one.

**The fix.** Each upload begins with the replicas that took the last. A mixer that is voted lost, and is then silent, is not asked again in that run, unless its last answer was short of the close. Four boxes then took 6.7 s each.

**Test.** The tests of `UploadToSome` check the order that it leaves. Nothing in the repository tests that a lost mixer is asked only once.
