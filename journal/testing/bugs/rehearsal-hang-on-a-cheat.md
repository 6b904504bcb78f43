# The rehearsal hung, and blamed a mixer

A mixer that had been told to cheat in its decryption was killed before it logged the digest of its shares, and the others gave up on the slices.
The run then stood still until its patience ended, and said that it was waiting for that mixer. It happened in 2 of 396 dense schedules.

The product was not at fault. The restarted mixer began a full decryption and asked the injector whether to lie. The injector first waited to learn whether the earlier lie had reached the log, and no entry ever ends shares that were given up.
It now looks once for such shares, and does not wait. If their digest is not in the log, the lie passes to the full decryption.

`TestACheatThatIsKilledInItsSlicesCheatsAgain` hung without the fix. A first version of that test passed without it, because the default deadline for mixers is over a minute and so nobody gave up. The fix costs nothing.

The review of the third release reported it.
