# A Meek count reads routes, and not papers

Meek's method distributes every vote again at each iteration, and a count has hundreds of them. The count lies between the close and the result, and was to take at most 10 s for 15 million ballots of 24 candidates on 8 cores.

| option | why, or why not |
| --- | --- |
| Read every paper at each iteration | Not built. At a guess of 5 ns a paper and 300 iterations it is 22 s on one core with short rankings, and it grows with their length. |
| Merge equal rankings first | Not built. With 24 candidates most rankings of six or more marks differ, so it saves little. |
| Group papers by the *set* of winners that they pass through | Far fewer groups, but wrong. The reference rule rounds up at each candidate, so a paper's value depends on their order. |
| Group papers by their **route**: the winners in order, and then the first continuing candidate | Chosen. With 9 seats there are at most 109,601 sequences of winners, however many papers there are. |

Routes form a tree, and an iteration is one pass over an array of its steps. A paper is read again only when the candidate at the end of its route is elected or excluded, as in the other STV rules.
Each core has its own tree for its share of the papers, so there are no locks. All sums are exact, so the result does not depend on the number of cores.

[Performance](../testing/trials/figures-before-the-seventh-release.md#the-count) has the figures: 4.9 s on one core for 9 seats and short rankings, and 9.6 s when every ballot ranks everyone. The worst shape that was tried is 16 seats with full rankings, where nearly every paper has its own route.
It takes 67 s on one core and 22 s on three. It has not been run on 8.

The iterations were expected to dominate there. They take 12 s of processor time, and routing the papers takes 47 s, most of it in cache misses of the maps that find a step. A list of children in each step would be the next thing to try.

Totals are in units of 10⁻⁹ vote, and the largest electorate has 10¹³ votes, so they need more than 64 bits. The inner loop adds 128-bit products, and the few numbers for each candidate are `big.Int`.
`Stage.Votes` keeps its five places for programs that read it, and `Stage.Exact` has all nine, which the JSON and the digest use.

The six Scottish wards give the winners and final votes of Jonathan Lundell's Droop, to the ninth place.
