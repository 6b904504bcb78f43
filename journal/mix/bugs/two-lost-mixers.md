# Standing in for two mixers gave no result

**Who found it.** A tester of the mixers and custodians, a model.

**How it showed.** The first command waited in silence for the second mixer. The second command then decrypted only for that one.

**The cause.** A run served only the mixer that it was given.

**The fix.** A run decrypts for every lost mixer for which the custodian has voted. It names the mixer that the chain waits for, and `--mixer` can be repeated. The board says for which mixer a custodian must decrypt. A first run after the result now succeeds.

**Test.** `TestCountSurvivesAsManyLostKeysAsPromised`, which had worked around the fault. Without the fix it does not end.
