# A saved rehearsal could not be mixed again

With version 4 of the manifest, `rehearse --from` never started: every replica refused its address book. The first full run of the tests on the fourth release found it, in `TestASavedPollIsMixedAgain`.

A copy of a saved plan gets new ports. The change that put the intake nodes' URLs in the manifest took the signing and saving of the book out of that step, and the copy also moved the intake nodes, which version 4 forbids.
The copy now signs and saves its book, and its intake nodes keep their ports. The cost is that one machine cannot run two copies of one saved poll at once.
