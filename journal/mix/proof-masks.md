# The proof's masks, and the check before release

The sixth release [checks each proof before release again](bugs/unchecked-work-left.md), and keeps the pin.

## The problem

A mixer checked its own proof before releasing it, which put 3.4 µs a ballot between the last shuffle and everyone's check of it. The reason was that
masks derive from the seed and the transcript. A proof that a hardware fault has spoiled, and the right one made after a restart, can share masks.

## What can leak

**Two proofs with the same masks and different last challenges** reveal the permutation. A fault anywhere in round 3 or 4 does this: the masks of
round 3 are already fixed, and the challenge changes. The two responses for one column of one band, each divided by the mask's factor, differ by a known
combination of its `h` weights. Those come from a public list of N, so they are found by meeting in the middle, in about N^(h/2) steps, or N for a band of two.

**Two proofs with independent masks** reveal nothing, even of one shuffle, since each can be simulated alone.

**One spoiled proof** has uniform masks, so its responses reveal nothing. But the amount by which an equation fails is not masked. A flipped bit in a
weight shows that bit and its position, and a lost term shows one weight, which names one ballot's source. So a fault leaks about as many
positions as it touched. Such a proof fails its check. Its list then drops out of the chain and is never decrypted, so its permutation protects nobody.
That holds only if no later proof of the same list is released.

**A fault that leaves the proof valid,** such as a page of masks that is zeroed before it is committed to, leaks the positions under it. No check
before release ever caught that. The other mixers' permutations still hide those ballots.

## Options

| | check before release | a restart repeats | proofs of one list |
| --- | --- | --- | --- |
| derived masks, as before | yes | the steps in hand | one |
| masks drawn afresh in each run | no | about half of the proof, by count | any number |
| **derived masks, and the proof's digest pinned** | no | the steps in hand | one |

Fresh masks would end the promise that a mixer never releases two proofs for one attempt, and would let a list be proved again after a spoiled proof had
leaked part of it. So the masks stay derived. The mixer writes the proof's digest to its key folder before the proof leaves. After a restart it releases a
proof only if that digest matches, and otherwise starts again from a fresh seed. A spoiled proof and a right one then both leave only if there is
a hardware fault and the key folder is also rolled back.

The mixer's own link is checked with the rest of the chain, before it decrypts. A run that went on from the steps stored at 90% took 0.9 to 1.0 µs a
ballot, which is under a second at 6 million on 8 cores. Nearly all of that is rebuilding the scalar matrices.
