# One liar and two lagging replicas could hide any change

**Who found it.** A model that [read the limits again](../../checking/trials/limits-read-again.md). It had been argued to have no fix.

**How it showed.** A member who has reserved takes the signed words of three replicas on the number of changes. Two that were cut off gave theirs for as long as the cut lasted. With one liar, they could hide a withdrawal of any age.

**Cause.** [The argument](cut-off-replicas-hide-a-change.md) was that a follower which its leader starves does not know that it lags. But a replica can send a batch of its own, and once it has applied that, it has all that was committed before. Refusals already waited for that.

**Fix.** A replica gives its word only if it has applied a batch that it sent in the last 30 s. If it has not, it sends an empty one, and waits.

**What was not taken.** Having heard of a recent commit proves nothing, since a liar can feed old ones slowly. A new batch for every word would close the 30 s too. But a word has 4 s, so on a slower board no reserved member could cast, while new members could.
That would lose votes to an ordinary fault, to shorten an attack whose ballot counts like one that was on its way.

**Test.** `TestAReplicaThatIsCutOffGivesNoWord`.

**Cost.** In a quiet poll, a reserved member waits for one more round of the board. While the board is out, they wait before their ballot leaves, and not after.
