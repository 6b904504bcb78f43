# Sixty million members on separate machines

## The questions

Eighteen nodes each keep a roll of 3.8 GB, which is more than one machine's disk here, and their links matter: each must fetch that roll at the opening, and again after a lost disk.

1. Does the set-up work at that size over links of 1 Gbit/s, and what do voters notice when a site is lost and refilled? A short poll at a modest rate answers that cheaply.
2. Does the whole election of [15 million ballots](../../../docs/workloads/sixty-million.json) fit the machines, and how long is it from the close to a verified result?

## The short polls

Both had nodes of 4 cores on 1 Gbit/s, and 4,000 new devices a second.

**The first opened with no issuer ready.** The two registrars took 40 s to make their keys, and 100 s to upload them from one machine. Mixers then fetched the roll at 85 MB a second, but issuers at only 30:
they asked for one chunk for each core, and stopped after every sixteen. The approval waited 30 s for them, a figure that had been chosen for 6 million.
An issuer now fetches ahead as a mixer does, and the wait grows with the roll. In the second poll the issuers had the roll 55 s after its entry, while twelve nodes shared five replicas' links.

**The second was spoilt by its machines.** The host took 30% to 50% of the time of one of the three load machines, which fell 21 s behind and ended the run. Its waits say nothing of the nodes.
A wiped replica and mixer had each fetched over nine tenths of the roll again after 30 s, which is their links' speed. For later runs we measured each machine's stolen time under full load first, and left out the worst.

## The whole election

It ran once, at 4aba3737, and [the manual](../../testing/trials/figures-before-the-seventh-release.md#sixty-million-members) has its figures. The result came in 107 s, against a goal of 120. The disks held: a replica had 4.7 GiB left.
The hosts were quiet when we chose the machines. During the poll, most machines had spells in which 30% to 60% of their time was taken, so one run cannot tell the waits that a fault caused from those that the hosts did.

| goal | outcome |
| --- | --- |
| A p99 under 1 s after a site is lost | Met for a crash, at 0.75 s. **Missed for a silent loss,** at 1.69 s; the 10 s before it had 1.12. |
| A restart within 20 s | Met by all three roles. The mixer's 16.5 s leaves little room. |
| A refill at the link's speed | Met: the roll and 18 million entries, about 7.8 GB, took 66 s. |
| A p99 under 500 ms beside that refill | Met at 5,000 a second. **Missed at 24,000,** with 1.0 to 3.5 s, where the p99 without a fault was already above 0.5 s. |

- **A site that returns hurt more than one that was gone.** Both returns gave a p99 of 3.2 to 3.5 s. An issuer that was still reading its roll told its fronts that a ballot could be saved, so they said `go`, and took claims that it could not sign.
  We first had them say `shut`. On one machine, at 400 devices a second, with a wiped issuer on a narrow link, that took the p99 from 3,210 ms to 255, in one run each.
  A second reader saw that this would count towards the majority at which a page gives up, so that two lying fronts and one restart could shut members out. They now refuse as `busy`. That has not run at 60 million.
- **A wiped replica was still checking entries during the mix,** 309 s after its start, since it uses only spare cores. It had the highest peak of memory, and counted as early as the others.
- **Before this run we shortened the first wait for `start`** from 1 s to what the site's files suggest, for a page from a content network. Without that, a silent site costs a fifth of the members a whole second. The rehearsal takes that network to answer at once, and so waits 300 ms. Its gain was not timed by itself.
- The estimate of a replica's memory was 3 GiB, and one took 4.1, so `preview` now allows for checking the mix.
- The rehearsal read the log for its history check in 205 s, on one machine of 32 GiB.
