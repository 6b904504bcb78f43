# Window sums

## The problem

The slowest mixer's processor sets the time to the result, and 29% of its work was weighing the lists: 26 additions for each element. The replicas make the very same sums, and then wait for the mixers.
But a mixer can take nobody's word, since it may be the only honest party.

## The design

Checking a multi-scalar multiplication is cheaper than making it. A replica keeps the sum for each of the 26 digits of the weights, which its buckets give anyway. A mixer folds the digits under secret factors
of 64 bits, and so checks all 26 sums with 8 additions for each element. [The specification](../../docs/specification/shuffle.md#window-sums) has the argument. The record does not change.

A mixer still reads and decodes every list, and still rejects only by a full weighing. So a replica that lies or is silent costs time alone: a third of a weighing, or a wait of 2 s and 2 µs an element, within an eighth of the mixers' deadline.

**The error is 2⁻⁶⁴ for each wrong shuffle, where the secret weights had none to speak of.** Nobody can improve on it by computing, since the factors are drawn after the sums have come. The proof's own bound is as large
for a cheat who can try 2⁶⁴ hashes. Factors of 128 bits would take 15 additions, and give back two fifths of the gain.

The factor between a list's two proofs was secret to each process. It is now a hash of both completions, since a replica and a mixer must use the same weights.

On separate machines a list took a mixer 1.0 s in place of 2.3. A mixer's processor time for 6 million ballots fell from 247–311 s to 220–271 s, against a build that had the first design below.

## What lost

**One pass for a mixer's own two lists** (ae096770, removed by 7c95ed5a). A mixer can write any sum over its input as one over its output, under permuted weights. That saved one weighing in seven. Two passes by sums cost less than its one.

**A faster multiplication.** Only half of its time is field multiplication, so I tried again. Time for each term, against the present code, on four busy cores:

| attempt | ratio |
| --- | --- |
| one set of buckets with digits of 13 bits, and the terms read from memory for each digit | 2.6 to 3.1 |
| the same, with the terms copied in eight vectors at a time | 1.2 to 1.3 |
| the next buckets touched during an addition | 1.04 |
| the buckets moved without loops | 1.00 |
| digits of 11 bits | 1.00 to 1.04 |

I expected 20 additions in place of 26 to gain a fifth. But these processors did not fetch the stream ahead, and waited for each line of it.

**Counted, and not built.** Proving every second link backwards would shorten three lists' weights by a quarter. Letting replicas use one another's sums would save their processors, but nobody waits for those.
