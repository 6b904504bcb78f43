# A liar gave one replica the true log at a false position, and the poll halted for good

**How it showed.** In the random seed 10017361 nothing stood for five minutes, with four honest replicas and six honest witnesses running. The run of 36,000 seeds with a liar on cd8ce37 found it.

**Cause.** A replica that lagged had to [take a snapshot on the liar's word](snapshot-on-one-word.md). It got the true log, at a position far ahead. Every later exchange chose that replica's Raft log as the most recent, and nobody could confirm the position for the others.
A scripted liar showed that an invented entry at the end of such a snapshot halts the four in the same way.

**Fix.** A replica that takes a snapshot whose position nobody has confirmed now *doubts* its log, and says so in its reports, offers and opinions. The doubt is in `pledge.json`. It ends when four replicas have reached the same tree at the same position, by a batch that this one applied itself.

- An exchange passes over a doubted position that no other log contains, if another log leads to the same signed log.
- A replica in doubt that has no leader confirms a tree alone. Whoever restores on that word is in doubt too.
- If only replicas in doubt hold the end of the longest log, they retreat, provided that another holds all that stands.

**Tests.** `TestWitnessedFourGoOnThoughALiarHadGivenFalseSnapshots` scripts seven lies, each with and without a restart of the four. Five of its first ten cases failed before, as did 7 of the first 100 seeds of `TestRandomFalseSnapshotsHaltNothing`.
`TestWitnessedFourRestartThoughALiarGaveOneTheTrueLogAtAFalsePosition` was expected to fail. It plants the state, and now plants the doubt with it.

**Cost.** Reports, offers and opinions between replicas have new flags, and `pledge.json` has a field that appears only during a doubt. A replica in doubt [needs the mixers or three peers to sign](two-states-at-one-position.md), and may have to retreat and fetch the log again.

**Wrong guesses.** The position was first taken for 850 real entries. Refusing every snapshot on one word would halt three honest replicas of which two lag. Letting any replica confirm a tree alone would let a liar give false positions on a sound network.
The first fix had only a sole holder retreat, so two victims confirmed an invented entry to each other. It also let a false position hide that entries could not help the asker. The random test found both.
Reading it over, I found that a confirmation of the tree alone escaped the limit on how far a snapshot may leap, so a liar could have used up the indexes.
