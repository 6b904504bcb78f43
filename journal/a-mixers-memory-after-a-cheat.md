# A mixer's memory after a cheat is not measured at size (open)

**How it showed.** The review of the third release found that a change which was meant to lower a mixer's memory after a cheat or a wipe had never been measured at 6 million ballots.
Its model of 600,000 ballots, with the memory budgets cut to a tenth, took 13 to 19% more after a cheat, and no more after a wipe. It did not reproduce the old excess of 36 to 47%, so it could not confirm the change.

**A trial at a small size.** With 100,000 ballots, one replica and two mixers, the larger mixer's peak was 266 MiB with no fault, 254 after a wipe and 328 after a cheat, in one run each. Fixed costs are much of that, so it says little about 6 million.

**Why it is open.** By that trial, a poll of 6 million and three mixes of it need up to 280 minutes of one core and about 25 GB of files, which were not free. The operator's guide gives 8 GiB, and says that this is an estimate. No test can show it.
