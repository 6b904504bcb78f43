# A test of the relay was loosened when the columns went

A mixer used to lend its columns from memory, and kept its uplink for the next mixer meanwhile. With columns gone nothing lent urgently, nothing asked for a batch of borrowed chunks, and with
pairs gone nothing fetched at the lowest priority. That code was deleted, with `TestPriorityLastWaitsForIdleLinks`.

**How it showed.** `TestCascade` then missed its limits: on simulated links of 1 Gbit/s a hop took 1.0 to 1.25 s for a list that the link carries in 0.54 s. Its floors were doubled, and that was put down to the
columns. A later reading checked the new test by breaking the relay in four ways. The old test caught all four. The new one missed three: a hop at normal priority, a receiver that goes on with other downloads,
and a server that never holds a request back.

**Cause.** The delay came from the deleted reservation of the uplink, and not from the columns. Without it, the priority that remained had no effect on a hop.

**Fix.** A mixer reserves its uplink for the next mixer when it publishes its output. Nothing is lent from memory, and nothing leaves before the attempt is logged. `TestCascade` and
`TestAHopKeepsItsLinkThroughADipButNotWhileItCrawls` have their old limits again.

**Cost.** As in the third release, a next mixer that fetches at a crawl can keep the other nodes from that uplink for about half of the time.

**What remains.** The test shrinks chunks and links 16 times. At full size (`-shrink 1`) every list is everywhere after 7.4 s, and the limit is 6.6, as in the third release. That is a miss of speed on simulated links, and nothing was tuned for it.
