# The mixer's restarts, and standing in for it

A mixer that crashes must not start again from nothing, and must never release two shuffles or proofs from one seed. Its
disk may come back empty or old, so it can keep no promise there.

## No state but the log

The seed is stored only in the attempt entry, sealed to the whole statement. What to do next is a function of the log and of
what the other mixers have announced (`sight.go`), so a restart takes the same path as a first start. The data folder is a
cache of sealed steps, which are never synced: a lost or damaged one is computed again.

The shuffle starts while the attempt entry is on its way, and only the release waits for the receipt. The price shows on a
short list: a mixer killed before the entry landed may draw a new seed, find that the old entry came first, and throw the
new shuffle away. Nothing of it has left by then.

The check of its own proof reads from memory. The first plan was to store the proof and check it from there, but the chunk
store is public, and a spoiled proof beside the right one reveals the permutation. Version 2 [replaced that check with a pin](proof-masks.md).

## What a restart repeats

`BenchmarkResume` in `internal/mixer` stops each stage at 90%, drops the steps in flight, and goes on from the seed and the
disk with nothing in memory. One million ballots of one element, SIMD, 4 cores of a busy machine, three runs:

| stage | CPU for the whole | a run that finds every step stored | both runs, beyond the whole |
| --- | --- | --- | --- |
| shuffle, with no precomputation | 3.9, 5.0, 4.6 s | 3.8, 3.3, 3.3% | 3.6, 13.8, 8.4% |
| proof | 14.4, 14.8, 14.4 s | 6.1, 5.9, 5.8% | 6.2, 3.4, 5.0% |

The last column is a difference of noisy times: the whole shuffle varied by 30% between runs. One of its three is over a
tenth. By construction the shuffle repeats the middle column and at most one chunk for each core, of 62. A restart during the
proof also replays the shuffle's steps, which adds about 1% of the proof. Saving a marker to skip that was not worth a
second path.

The larger cost was not in the mix at all. A mixer decrypts only after checking the whole poll, and at about 200 µs a voter
that is 150 s on 8 cores for 6 million, after every restart. So at the close it writes a note under a MAC: the keys, the
counts, the first list's name and a checkpoint. The note is in the key folder, so it survives a wipe. In the first release, a mixer that restarted
*before* the close still checked the poll from the start, and one that did so just before the close delayed the mix by that much.

The note now also names, every 2 s of the poll, the checkpoint up to which the mixer has verified it. A restart reads those entries again and checks their
hashes against that checkpoint, but not their proofs. A snapshot of the whole state was the other choice. It would have been a new stored format of
hundreds of MiB, where reading again takes well under the minute that the target allows. With the first mixer killed 60 s before the close, the result
came at 39.4 s, against 40.0 with no fault. A restart during the mix also skips the shuffles that it had verified, which it notes as empty files under
names that only it can compute.

## A restart that does not download the poll again

Reading the entries again was quick only on a near link. At 6 million voters and 200 Mbit/s it took nearly 5 minutes, and the result waited if the close came meanwhile. The mixer needs the entries for two things
that the note does not hold: the state machine's tables of claimed slots and spent credentials, and the rows of each box's first list.

| option | on disk at 6 million | verdict |
| --- | --- | --- |
| Keep the log's tiles, and check them against the note's checkpoint as a download is checked | 2.6 GB | The least code, and it could have replaced the issuer's file too. But an issuer would need six times the disk, and its 15 s could not be measured again at full size. Not built. |
| Write the state's tables out | about 0.25 GB, written whole each time | A forgotten field would change a rule without notice. Not built. |
| Share [the issuer's saved log](../voting/issuer.md#a-restart-that-does-not-read-the-log-again), with each ballot's credential and ciphertext added | 0.66 GB, until the close | Built. |

The saved entries go through the same state machine and verifier, so a repeated claim or credential is still refused after a restart. The note in the key folder still decides which log the mixer follows. The file is
used only as far as the note's checkpoint, and only once the board's hashes show that its last seal lies under that checkpoint. Without that comparison, an old copy from a dropped branch would be joined to the
new branch's later entries. The issuer's version checked the seals in one pass and used the items in a second, so a file that changed in between was believed. Now both passes check.

A million voters, 3 replicas and 3 mixers, all on one machine of 32 cores under a load of 60 to 170. The first mixer's link was narrowed to 200 Mbit/s, and it was killed 1 s before the close. The runs of old and new were interleaved:

| | `c9be8e2` | with the saved log |
| --- | --- | --- |
| from its start until it had the closed poll, s | 17.5, 17.3, 17.3, 17.4 | 2.3, 2.2, 2.1, 3.6 |
| MiB that it took in after the close, of which the mix is 97.7 | 458.6, 459.2, 457.6, 457.3 | 98.6, 98.8, 98.9, 99.9 |
| from the close to a verified result, s | 42.3, 28.2, 30.3, 31.9 | 17.7, 13.1, 14.4, 22.4 |
| its peak disk in the first three runs, MiB | 435, 383, 363 | 383, 383, 382 |

The last two rows are noisy: a run with no kill took 19.3 s. Nothing was run at 6 million. The replay is bound by the one goroutine that applies entries, mostly in look-ups of the credentials' table, so it
may grow a little faster than the poll. A seal comes only at the end of a checkpoint, so a mixer that is killed while it works off a long backlog reads that backlog again.

The issuer now replays through the shared code. One run each on that poll took 1.65 s before and 1.51 s after. With no fault, 7 mixers and 100,000 voters, ten runs of each build in turn took 3.9 to 7.2 s
from the close to the result before, and 4.1 to 6.6 s after. The medians were 4.9 and 5.0 s.

## Guessing on unverified lists

A mixer shuffles what its predecessor announces, and abandons if that fails. A hostile predecessor could use this to spend
an honest mixer's 1,000 attempts, or to get it moved for failing three times. So only failures on the verified chain's last
list count toward a move, and after 32 attempts a mixer waits for verified lists.

Checking others' proofs pauses while the mixer's own work moves. A plain lock would deadlock: a shuffle that waits for a list
that never comes would block the very check that shows its maker has been moved. The gate therefore opens by itself 1.5 s after the
last sign of progress.

## Why two custodians shuffle

The first design had one custodian supply the missing shuffle. But take six corrupt mixers who cut off the honest one, and one
corrupt custodian who supplies that shuffle. An honest custodian then verifies a complete chain with no honest link, and
decrypts it. That is one custodian fewer than the stated limit.

Letting each custodian decrypt only a chain with its own shuffle fixes secrecy, but then one who shuffles and walks away blocks the
count. So a threshold of custodians shuffle, and any threshold may decrypt. One of the shuffles is honest unless that many are
corrupt, which is the stated limit. It costs one more link, in an election that is already waiting for people.

## A completion that seemed to be logged

A mixer waits for an entry by asking its own view of the log whether it would refuse that entry. A view that had not yet seen the *attempt* refused the
completion too. The mixer then found the attempt open, and repeated the shuffle and the proof. The pin kept that safe, but at scale it would have cost 8 s of a mixer's
cores. It showed once, under the race detector on two cores. The mixer now waits to see its attempt first, and 96 repeats of that test on two cores passed.
