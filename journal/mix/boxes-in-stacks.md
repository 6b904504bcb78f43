# Boxes in stacks

Every box had its own chain of shuffles and its own decryption. That cost about a second of processor time and 35 entries a box, however few ballots it held, so 2,000 ballots took 25 times as long in 256 boxes as in one.
[Earlier tuning](many-boxes.md) had left a flat profile, in which the proofs' fixed costs alone were more than the aim. Ten thousand boxes needed a format in which a box costs nothing but its count.

## The design

Boxes of one width share a key. So the close lays the small ones end to end in a *stack*, which has one list, one chain and one decryption. The product argument gains a public label for each position,
and holds only if every row keeps its label. The proof gains no bytes. In version 6 each box is a stack of its own, and the same code mixes it.

| question | choice | why |
| --- | --- | --- |
| Which boxes stay apart? | those with at least 32,768 ballots | That is one block of a list. A box that has stored a chunk during the poll keeps it, and a smaller one has stored none, so the close only joins buffers. The fixed cost of a chain is then about a twentieth of its work. The design had 65,536, which would have needed chunks to be read back and cut again. |
| How do entries name a stack? | by its first box | No entry changes its form, and version 6 needs no second numbering. |
| Which label has the padding? | that of the last box | A stack of one box then has only zero labels, and pays nothing. A label of its own adds no safety, since padding that changed places with a row would have to hold the same plaintext. |
| What is pinned? | the digest of all the partitions, and then each stack's list | A pin for each box would take 10,000 synced files. With the partitions fixed, a box can lie in one stack only, which is at least as strict. |
| Where does the partition enter? | the transcript, the seed, the shuffler's own secrets, remembered verdicts, the names of window sums, and the digest that custodians compare | One permutation that was confined in two ways would show where rows went. |

The prototype added a label to every position as it checked the commitments, on one core. Labels change only at the ends of boxes, so the checker now takes whole columns at once.

The small boxes wait in memory until the close, which `preview` now counts.

## What it gained

These are seconds from the close to the verified result, with all 20 nodes on four cores of a busy machine.

| poll | runs |
| --- | --- |
| 2,000 ballots in one box | 1.53, 1.65, 1.48 |
| 2,000 ballots in 256 boxes | 1.72, 1.44, 1.69 |
| 6,000 ballots in 4,999 constituencies and one common contest, on the test suite | 2.59 |
| the same, with a cheating mixer and a lost site | 6.73 |

On 32 cores, 2,000 ballots took 1.13, 0.85 and 1.19 s in one box, and 1.06, 0.94 and 1.07 s in 256, with 11 to 12 processor seconds in every run.

The third row's profile showed no work for each box in the mix. But the replicas spent 13% of all processor time on adding up the common box for each class, to warn of thin boxes. That sum now stops at ten ballots.

## What went wrong

The stacks are known only at the close, but the verifier and the mixer had made an object and seven tasks for each box at their start, and prepared generators and tables through them.
The verifier now publishes the stacks that the ballots so far would make, every 16,384 papers, and the preparations follow that.

A test had a mixer's attempt wait until that mixer asked urgently for its input. The verifier fetches the same list as soon as the log names it, and now starts first, so the request might never be made. The test went, as did
the wait that it was about.
