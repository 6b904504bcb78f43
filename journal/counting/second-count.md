# The second checker's count, and the rules on the ballot

## The problem

Meek, ERS97, limits on seats and the other rules of a contest tripled the counting code. A result is signed by its digest, so two checkers that differ in one
rounding disagree about a whole election. And a mistake that both share is found by neither.

## How the second count was written

It was written from `count.md`, `seats.md` and `stv.md`, without reading the Go that counts. The three STV rules share one class for the end of a stage, and
Scottish STV and ERS97 share another for their piles of papers.

| checked against | at the first run |
| --- | --- |
| six Scottish wards, under the Scottish rule and under Meek | all matched |
| pyRCV2's four ERS97 elections | one failed |
| the first checker's vectors, and 60 random elections | all matched |
| a search through every set of winners, on 1,500 contests with three limits | all matched |

The failure was in the specification. The rulebook defers a surplus that "does not exceed either" of two differences, and the first draft took that to mean
that one of them is enough. In the election `r86` the two lowest candidates have 23 and 32 votes, the next has 82, and the surplus is 25. Together they cannot
overtake the third, but the surplus could change which of them is last, and pyRCV2 moves it. The specification now demands both.

Limits are decided by a search over kinds of candidate, which are those with the same tags. It remembers dead ends, so check M21 bounds its work.
A table of every count of every tag has the same bound, but always pays it, where the search usually ends at its first try.

## The ballot

- **A ranking's empty places looked like tick boxes,** and "2 of 10" read as a demand for ten. They are now round and dashed, and the count has no "of".
- **Too few marks** stop the member on the contest's screen. That is not enough, because the browser's Back reaches the review, and a withdrawal can take a
  mark away while the member is there. So the review offers no Cast either.
- **Motions that follow one another share a screen.** Equal columns for the three answers broke "Against" in two on a phone, so each takes the width that it needs.
- **A link is only ever its own address,** with TLS and a plain ASCII host. Links with words of their own were not built, since those words could name
  another place. An address on the page's own host stays text, because a link there can carry a voting code.
- **The quick vote fills only the contests that have no marks.** It could have replaced them all and gone from the screen at the first mark, but rows would then move
  under the member's finger. It stands on the ballot's first screen, so the member has already been asked about their device.
- **Meek's nine decimal places are cut to five** on the board page, since a JavaScript number cannot hold nine beside millions of votes. Whether a candidate
  had the quota is still decided on all nine.

## What it cost the voting page

The page holds none of the counting, but the ballot's new words and controls took it past 87 KB. These were tried, on 90.2 KB compressed:

| change | bytes saved |
| --- | --- |
| Leave the checks of a contest's own rules to the checker, as with the signing keys. This was kept. | 420 |
| Build elements with Preact's `h`, in place of its JSX runtime | 330 |
| Assign class fields, and do not define them | 210 |
| Let Terser rewrite the code, which [was turned down before](../pages/hosting.md) | 1,140 |

All four together would still leave it above 87 KB. In a whole vote, a new device received 106 KB, against the limit of 115.

So the page's own limit went from 87 to 92 KB, and it now has 89.8. The limit of 115 KB for a whole vote is unchanged. The page's was only that less an allowance of 28 KB for all else, of which a vote uses 17, now that it opens one connection fewer.
