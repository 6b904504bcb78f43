# Hops by column

## The problem

A mixer's first output row may come from its last input row, so six hops of 3.1 s could not overlap. But a shuffle moves and changes each element of a row by itself.
A mixer can hand on its first column while its second is arriving. [Hops](../docs/specification/hops.md) has the rules.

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
