# What the relay lost with the columns

A mixer used to lend its columns from memory, and kept its uplink for the next mixer meanwhile. With columns gone nothing lent urgently, nothing asked for a batch of borrowed chunks, and with
pairs gone nothing fetched at the lowest priority. That code is deleted.

`TestCascade` had been making the urgent loans itself, so it would have gone on passing on a path that no mixer takes. It now publishes lists as a mixer does. That shows a cost of dropping columns:
on simulated links of 1 Gbit/s a hop takes 1.02 to 1.25 s for a list that the link carries in 0.54 s, since the maker's uplink also serves the other nodes. Every list is on every node after 8.2 s,
where the old limit was 6.6. The test's floors now count each list twice on its maker's uplink. Its margin of a half, its limit on the shares, and its demand that no chunk comes twice are unchanged.

`TestAHopKeepsItsLinkThroughADipButNotWhileItCrawls` keeps its figures, and now looks at the receiver, which still keeps its link for a hop. `TestPriorityLastWaitsForIdleLinks` went with its subject.
