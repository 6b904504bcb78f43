# Holding the two checkers to one verdict

## The problem

The board once logged a slice that the specification and the second checker refuse (mended in `a71a2df`). One mixer could so make the two checkers
disagree about a whole record. Every rule had a vector, but a vector breaks one rule in one state, and that fault needed two unrelated entries in a certain order.

## Options

| option | outcome |
| --- | --- |
| Read the specification and both checkers side by side | Done, by a model, shuffles and credentials included. It suggested all five differences below, and none in the log's rules. |
| Change bytes of whole records | The suite already does. Nearly every change stops at a hash or a signature. |
| Store random logs as vectors | Not built. A walk takes some hundreds of KB, and the same few would run for ever. |
| Let parties sign at random, and compare as the test runs | Chosen: `electiontest.Walk`, `audit/walks_test.go` and `web/checker/walks.test.ts`. |

A walk offers about 460 entries, and the checkers must agree on each. They also judge 60 edited manifests, 30 edited checkpoints, and four records: the whole log and
a shorter one, each with and without one chunk. The Go verifier runs beside the walk, which tells the parties whose turn it is. It must end with what a fresh check finds.

## What differed

No difference let one checker verify a record that the other refused, except the last, which needs a dishonest board.

| record | Go | TypeScript | mended in |
| --- | --- | --- | --- |
| Two slices are malformed. | named the first | named both | Go |
| A chunk that no proof reads is missing, and another check fails too. | A12 to A15, often "unfinished" | A7, "wrong" | Go |
| A party owes two decryptions. | named it twice | once | Go |
| A holder's wrong decryption precedes the lost mixer's own. | could reject it, as its timing fell | ignored it | Go and the specification |
| A chunk has up to 256 bytes more than 16 MiB. | A7 | blamed the mixer, and went on | TypeScript and the specification |

Three freedoms remain, since the specification grants them or they follow a failure: which failed check rejects an entry, which custodian is at fault for an open
place, and which entries have been rejected by the time that A6 to A12 fail.

## Figures

After the fixes the checkers agreed on 4,200 walks: 1,800 of today's (seeds 0 to 599 and 5,000 to 6,199), and 2,400 of the form before its last change.
Six faults were then planted in the Go, one at a time.

| fault | seeds that caught it, of the suite's 24 |
| --- | --- |
| A middle list counts as a step of the decryption, as before `a71a2df`. | 2 |
| A second attempt may have a salt. | 5 |
| One registrar's consent is enough. | 2 |
| An amendment strikes a member who has claimed. | 4 |
| A published middle list is ignored. | 4 |
| One custodian may fill two places. | 0, and 7 of the next 150 |

## What failed

The first walks chose evenly among all faults, and so seldom got far into any: 60 of them gave 5 pairs and one custodian's link. Each walk now prefers a few faults, which gave
9 pairs and 34 such links. The fault in the amendment passed all 24 seeds until a claim was made to follow a removal.

Walks have few ballots, so every list is one chunk. They do not reach the limits of 1,000 attempts, 10,000 consents or 100,000 late members, and they check only folders.
