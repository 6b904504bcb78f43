# Sixty million members on separate machines

## The questions

Eighteen nodes each keep a roll of 3.8 GB, which is more than one machine's disk here, and their links matter: each must fetch that roll at the opening, and again after a lost disk.

1. Does the set-up work at that size over links of 1 Gbit/s, and what do voters notice when a site is lost and refilled? A short poll at a modest rate answers that cheaply.
2. Does the whole election of [15 million ballots](../docs/workloads/sixty-million.json) fit the machines, and how long is it from the close to a verified result?

## The short polls

Both had nodes of 4 cores on 1 Gbit/s, and 4,000 new devices a second.

**The first opened with no issuer ready.** The two registrars took 40 s to make their keys, and 100 s to upload them from one machine. Mixers then fetched the roll at 85 MB a second, but issuers at only 30:
they asked for one chunk for each core, and stopped after every sixteen. The approval waited 30 s for them, a figure that had been chosen for 6 million.
An issuer now fetches ahead as a mixer does, and the wait grows with the roll. In the second poll the issuers had the roll 55 s after its entry, while twelve nodes shared five replicas' links.

**The second was spoilt by its machines.** The host took 30% to 50% of the time of one of the three load machines, which fell 21 s behind and ended the run. Its waits say nothing of the nodes.
A wiped replica and mixer had each fetched over nine tenths of the roll again after 30 s, which is their links' speed. For later runs we measured each machine's stolen time under full load first, and left out the worst.
