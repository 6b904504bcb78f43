# The forger's test failed on starved cores

**Who found it.** The model that ran the fifth release's last tests. It kept no output, so this is a cause that fits, and perhaps not the one that it met.

**How it shows.** `TestVotingOutlastsAForgingFollower` says that every node accuses an honest replica.

**Cause.** A replica that cannot show its forgeries within 3 s passes the order on. It has forged all the same, and is rightly accused, but the test knew only the last holder. [The history check](../random-rehearsals.md) had the same mistake, and was mended alone.

**Fix.** The report names each replica that passed an order on, and the test counts those as liars.

**Runs.** Five runs on one shared core passed. With four runs on one core, orders were passed on, but the polls hardly moved. With the first holder made to pass its order on, at least two runs of six failed in this way.
One more, on starved cores, failed because a voter waited 40 s. That limit is a promise, and stays, so the test can still fail on a machine that is far too slow.
