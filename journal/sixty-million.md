# Sixty million members on separate machines

## The questions

Eighteen nodes each keep a roll of 3.8 GB, which is more than one machine's disk here, and their links matter: each must fetch that roll at the opening, and again after a lost disk.

1. Does the set-up work at that size over links of 1 Gbit/s, and what do voters notice when a site is lost and refilled? A short poll at a modest rate answers that cheaply.
2. Does the whole election of [15 million ballots](../docs/workloads/sixty-million.json) fit the machines, and how long is it from the close to a verified result?
