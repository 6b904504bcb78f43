# A club

A club holds a whole election on one machine.

- It stores every fact in [one journal](one-journal-in-place-of-restores.md) before confirming it, and [its folder is a cache](a-club-is-a-cache.md).
- That replaced [the anchor](club-anchor.md), and the guessing after a restore from which most of this area's bugs came.
- For repeated elections and meetings, a club is [a charter of one group](a-standing-club.md).

Each bug has a file in [bugs](bugs), which is named for how it showed.
