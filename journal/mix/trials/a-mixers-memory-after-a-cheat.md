# A mixer's memory after a cheat had not been measured at size

**How it showed.** The review of the third release found that a change which was meant to lower a mixer's memory after a cheat or a wipe had never been measured at 6 million ballots.
Its model of 600,000 ballots, with the memory budgets cut to a tenth, took 13 to 19% more after a cheat, and no more after a wipe. It did not reproduce the old excess of 36 to 47%, so it could not confirm the change.

**A trial at a small size.** With 100,000 ballots, one replica and two mixers, the larger mixer's peak was 266 MiB with no fault, 254 after a wipe and 328 after a cheat, in one run each. Fixed costs are much of that, so it says little about 6 million.

**At 6 million.** Two mixers peaked at 4,163 and 4,132 MiB with no fault, 4,134 and 4,142 with a wipe, and 4,983 and 4,582 with a cheat. A wipe cost nothing. After a cheat the honest mixer took 11% more, and the cheat 20% more, so the guide's 8 GiB stands and no code changed.
The poll took 179 minutes of one core, and each mix about 20. Only two mixers ran, to save time. The generators fell four minutes behind while other work shared their cores, which does not bear on the mix.
