# Hops by column

## The problem

A mixer's first output row may come from its last input row, so six hops of 3.1 s could not overlap. But a shuffle moves and changes each element of a row by itself.
A mixer can hand on its first column while its second is arriving. [Hops](../../docs/specification/hops.md) has the rules.

## Where the columns live

| option | for | against |
| --- | --- | --- |
| The record's lists are laid out by column. | The last list's first column could spread 1.5 s sooner, or 7.7 s on the distant network. | Both checkers, every reader of a list and every vector change, and versions 1 and 2 need the old layout too. |
| **Columns exist only on the hop** (chosen). | The record does not change, and older polls get the gain with no second path. | Each mixer puts the rows together and hashes them again, and holds its columns in memory until the next has sealed its seed. |

The last mixer's proof takes longer than its list needs to spread on the near network, so the first option would gain only on the distant one.

The attempt is still sealed to one digest of rows. So a mixer that restarts after the seal needs nothing new, and a previous mixer whose columns are not its list just costs the next one a seed.
A separate random tag for each try was dropped. The first column's digest already is one, and it lets a hop go on when a restarted mixer offers the same columns again.

Columns store no steps, since a restart before the seal means a fresh seed anyway. That also saves writing one list to disk during the hop.

Shares used to have a route of their own. They are now lent and announced like columns. Hints in the feed remain for what everyone should fetch.

## On separate machines

Virtual machines of 8 vCPUs, one run each. Each time is from the previous mixer's release of a column to this mixer's.

| code | poll | network | a first column | a second | the wire needs |
| --- | --- | --- | --- | --- | --- |
| `549384e` | 6 million, 7 mixers | near | 2.2 to 3.7 s | 2.7 to 4.4 s | 1.5 s |
| `64c84af` | 3 million, 6 mixers | near | 1.1 to 2.1 s | 1.2 to 2.1 s | 0.8 s |
| `5df93c0` | 6 million, 7 mixers | distant | 9.0 to 9.5 s | 9 to 12 s, and once 24 | 7.7 s |
| `c8b0303` | 3 million, 6 mixers | distant | 4.8 to 5.3 s | 4.7 to 5.7 s | 3.8 s |

The model assumed 1.9 s for a column at 6 million. That is missed by half or more, and by more than twice once other lists are spreading.

**Page faults.** In the first run, mixer 2 had its input well before it had shuffled it, with a third of its time in the kernel. A shuffle fills 2.7 GB of fresh memory, and a virtual machine's first touch
is slow. That memory is now made during the poll, on huge pages, and the factors lie where the output's points will. Mixer 2 then needed 2.1 s for 3 million, where it had needed 6.2 for 6 million. The machines differed.

**The column of 24 s** came from a reservation that lapsed and never recovered, as in [the simulation](transfers.md#what-failed). A hop now keeps its link while its requests keep coming, and loses it only after seconds at under
an eighth of the link's speed. Every 2 s it then gets another try.

**What is left.** From the third hop on, the first column takes a second longer than before, and the second follows it by just its 0.8 s. I have not found why. The first list is not relayed until both of its columns have gone, so on the distant network most links are idle
for the first fifth of the run. After that they carried 21 to 23 MB/s of 25.

A profile of mixer 4 in the near run at 3 million, over the 20 s after the close, has 64% of the machine in Hustings, 9% in the kernel on its behalf, and 4% in the network's tunnel. The kernel's largest item is clearing fresh pages, at 4%.
Copying to and from sockets and TLS were under 1% together, so larger writes were not tried. Peers speak HTTP/1.1, so there is no framing to save.
