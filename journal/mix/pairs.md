# Paired proofs

## The problem

Every node took in seven lists with their proofs, and then the plaintexts: 564 bytes a ballot. At 6 million ballots that is 27 s of a
link of 1 Gbit/s, and 135 s at 200 Mbit/s, where the result took 221 s. No tuning could get far, so the design had to move fewer bytes.

## Designs, modelled

These are seconds from a fluid model of quiet machines, not measurements. The model is too hopeful, as its first row shows against those 221 s.

| design | near | distant | one mixer at half speed | bytes a ballot into a checker |
| --- | --- | --- | --- | --- |
| single links | 40 | 178 | 55 | 564 |
| with hops by column, and decrypting ahead | 38 | 179 | 55 | 564 |
| pairs alone | 38 | 151 | 47 | 372 |
| pairs, columns and decrypting ahead | 31 | 123 | 46 | 372 |
| **the same, with proofs of 6 bytes a ballot** | **31** | **110** | **47** | 330 |
| the same, with plaintexts of 12 bytes and shares sent early | 31 | 102 | 47 | 310 |
| a telescoped cascade | 29 | 121 | 36 | 129 |

In the prototypes, checking a chain took these CPU microseconds a ballot:

| design | AVX-512 | AVX2 |
| --- | --- | --- |
| single links | 18.9 | 47.9 |
| pairs | 15.2 | 29.7 |
| a telescoped cascade | 4.8 | |

Commit `a65a942` holds both prototypes and the model, as `journal/pairs.patch` and `journal/telescope.patch`. They apply to `5cb1a39` in that
order, and `go run ./cmd/telesim` is the model. Single links remain as the fall-back, so they can be timed on the finished code: make `roleOf` in
`internal/party/mixer/pairs.go` always answer `Alone`.

## Why not the telescoped cascade

It passes masked weights down the cascade a second time, so that all six middle lists cancel. The record then proves only the cascade as a whole,
and each mixer must publish a proof of its own shuffle. It also needs a new argument, and about 6,000 lines.

**Its first draft revealed the permutation while every check passed.** That draft masked the weights with integers of 192 bits at every hop. Safe masks modulo
the group's order cost 7 s more, and masks that grow by 64 bits a hop won that back. Committing to the permutations during the poll gained 0.6 s.

No simple design skips more than three lists of seven, since each proof needs one real list, and a list serves at most two.

## What the prototype of pairs got wrong

A model that reviewed it found these, and each has a test now.

- It took the shared weights from both logged proofs. A partner that showed one digest and logged another then made the *honest* proof fail. Each completion now logs the salt that it used.
- It accepted one mixer as both partners.
- A completion that waited for its partner would have counted as pending, and so blocked every move for ever.

## Choices in building it

| choice | the other way, and why not |
| --- | --- |
| The role follows from the salt and the position. A first partner without a salt proves forwards, alone. | A flag for the direction adds a backward proof without a salt, which nothing needs. Falling back repeats only round 1, about 2% of the proof. |
| A first partner's completion leaves its output out of the entry's blobs, and an ordinary entry publishes it. | Marking the blob as exempt would put a special case into the replicas' rule for holding blobs. |
| A partner's proof has two verdicts, with and without the middle list. | With one, publishing a false middle list would unseat a pair that some mixer had already decrypted. |
| Both partners publish when their pair fails. | If only the first did, a cheat could avoid being named by staying silent. |
| The replicas copy the middle lists only after the result. | Before it they would share links with the lists that it waits for. |
| Rows of a middle list without its index fail a folder's check. | The first draft allowed them, so that any missing file would leave the count standing. It let unchecked files into a record. |

The rehearsal's cheat used to prove its true output and publish another, which fails a check that needs no list. It now proves the forged output, so that only the
pair's sums differ. That is the slowest cheat to name.

A random rehearsal with two cheats then showed a gap. The later cheat's pair was stranded by the earlier rejection, so nobody published its middle list, and nobody named it. Publishing
every stranded list would slow each recovery from a cheat by up to two lists, for work that counts for nothing. Those lists join the record after the result anyway, so a check of every link
now covers partners outside the chain too. In eight rehearsals with two cheats it named both each time, where the plain check named both once.

A checker that keeps up weighs a list twice, once for each proof beside it. Waiting for the second proof would save two of its seven and a half passes. By counting, that is
about 1 µs of an average mixer's 38, and delays the naming of a cheat, so it was not built. A checker that is behind already weighs each list once.

## Smaller proofs

CPU microseconds a ballot, from three runs side by side of `hustings bench mix --ballots 2000000 --rows M`, on 4 cores each of a very busy machine:

| rows, band | bytes a ballot | prove | verify |
| --- | --- | --- | --- |
| 32, 4 | 12 | 6.4, 6.5, 6.8 | 4.0, 4.3, 4.3 |
| 48, 6 | 8 | 6.4, 6.9, 7.2 | 4.0, 4.7, 4.9 |
| **64, 8** | 6 | 6.9, 7.3, 7.6 | 4.2, 4.3, 4.5 |

The first run on separate machines then showed that the last two mixers' processors set the time, so that 0.7 µs mattered. A profile put a fifth of the proof in the
subtractions of a high band, each of which made its result affine. `Group.Run` now takes all the steps of a band at once, and makes only the last results affine. Three runs side
by side, with the list already decoded:

| rows | before | after |
| --- | --- | --- |
| 32 | 6.3, 6.9, 7.6 | 6.3, 7.0, 8.0 |
| 64 | 7.1, 7.9, 8.1 | 6.6, 7.0, 7.2 |

So the short proof now costs what the long one did. At 6 million, the seven proofs are 252 MB shorter, which is 2 s of a near link and 10 s of a distant one. At 16,000 ballots,
64 rows took 12 to 13 µs against 7 to 8 with 8 rows, so lists below 65,536 keep their rows. In a rehearsal of 100,000 ballots on one machine, the checker then took in 341 bytes a ballot after the close.

## What is left of the time

Two thirds of a proof and nine tenths of weighing a list are multi-scalar multiplication, whose buckets already fill the core's cache. These were counted, and not built:

| idea | why not |
| --- | --- |
| A mixer skips the check of its own proof. | Only the last mixer would save a pass, and its partner has the same work left. A hardware fault could then make it pin a wrong list. |
| The weights come from a cipher, in place of SHA-512. | About 1 µs of a mixer's 47, for one more primitive in the specification. |
| The eight rows of a band share one scalar, and so could share buckets. | It helps only a list that one proof weighs, which is the last: about 0.6 µs. |

A mixer killed in its proof used to shuffle again, since a shuffle by column stores no steps. It now reads its output back. A mixer that is *wiped* late must still fetch four lists and
seven proofs again, which is 14 s of a near link at 6 million.

## Removing each check

48 small edits each removed one equation or condition from the Go code, and the nearest tests were run. Eight survived at first:

| what the edit removed | outcome |
| --- | --- |
| S14 of a first partner, and of a second, that joins singly | a vector for each |
| a published list's place in the record | a vector |
| proving alone after a rejection; storing the salt | a test for each |
| pairing only in a first attempt | an older test catches it, and had not been run |
| a guard on previewed pairs | it was needless, and is gone |
| that the other half is a second partner | it only saves a wait, since Q3 refuses such a pair too |

15 such edits to the second checker were all caught.
