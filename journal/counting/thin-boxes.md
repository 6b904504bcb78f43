# A box in which one member votes shows their vote

**How it showed.** In a review, one of 20 weighted members voted. The totals showed that vote, and the registrar's list of those who had claimed named the member. The guard on a box's size counts members, not voters.

**No rule mends it.** A box that stayed shut would drop a saved ballot, and merging boxes changes weights. So the member is told before Cast, and the officer before the close.

**What is counted.** Ballots, not claims. A box never has more ballots than claims, so this warns wherever claims would, and also where many claimed early and have not cast.

**The threshold is 10.** Votes are exposed for certain when all of a box's papers agree. If 70% lean one way, that has a chance of 17% among 5 voters, 2.8% among 10, and 0.08% among 20.
With 20, most members of a small club would be warned, and would learn to ignore it. The first ten voters of every box are warned all the same, since nobody knows who will follow.

**How the figure travels.**

| way | verdict |
| --- | --- |
| In the answer to `/can-cast` | It comes after the press, and the request would have to name the class. |
| A request for the class's figure | It adds a request to every visit. |
| In the answer on the slot | Chosen. The page asks that anyway, before the claim. |
| In `/status` | Chosen for a page that has a credential, which must not name its slot again, and for the command. The request is the same for everyone. |

It is one replica's word, so a liar can hide the warning from its own members, or give a false one. A proof would need the whole log.

**The officer.** The night watch begins at half of the poll, since every box is thin at first. It does not report the close as the end of the trouble. `officer stop` cannot be undone, so it asks, and refuses a script without `--yes`.
