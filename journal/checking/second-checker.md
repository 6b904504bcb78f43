# A second checker, from the specification alone

**The problem.** The product and `hustings verify` share their code. If both hash a field wrongly, every test passes, and
nobody learns of it until an outsider checks a real election. So `web/protocol` and `web/checker` were written from
`docs/specification` and its vectors, without reading any Go. The binary was used only as a user would run it.

**The outcome.** No byte, label or equation in the specification was wrong. The first complete run verified a rehearsal of
1,982 ballots, and the first run of the tests agreed with all 63 records of the vectors. What it left open was at the edges.

## Where the specification left a guess

| chapter | the guess | settled by | now says |
| --- | --- | --- | --- |
| all | D1, E1 and S1 each name two checks, in different chapters. | the vectors' `rejected` | which set a report cites; the numbers stay, since errors and vectors use them |
| all | `transcript(…)` and `(label, data)` stand in three chapters, but Proofs defines `New` and `Append`. | log.json | that they are the same |
| manifest | No chapter bounded `seats`. | `verify` on edited manifests | from 1 to the number of candidates |
| manifest | Must a translation's key be a text of the manifest? May it be empty, or have several lines? | the same | any text will do |
| manifest | "White space": JavaScript's `\s` has U+FEFF and lacks U+0085. | the same, with U+00A0, U+3000, U+200B and U+FEFF | Unicode's White_Space |
| manifest | `JSON.stringify` puts keys such as `"12"` first, against the order that M5 demands. | reading; the checker has its own writer | the exception |
| log | Do replicas out of order fail L1 or L4? Is a move's target checked by L1? Which check includes D5? | log.json for the first; the others change only a check's name | L4; L1; L6 |
| count | Does `non_transferable` include what rounding loses? | count.json | it does |
| count | Who is in an approval's `lot`? Has a motion `elected`? What are the order of lists and the form of `votes`? | count.json | each of these |
| checker | In which order do checks run? A changed entry could fail A5 or A6. | checker.json | the table's order |
| checker | Is a completion with an unknown input rejected? | checker.json, "a ballot is swapped between shuffles" | it is passed over |
| checker | How are several parties named? | checker.json | joined by commas |
| checker | What if a given checkpoint is longer than the record? | `verify --seen` | the record fails, and the publisher is at fault. The Go checker calls that A4, and this one A17. |

## Version 2

The checker was brought to version 2 from the specification and its vectors. The three repairs below were made later, by a model that
had by then read the Go.

| found by | the disagreement | settled |
| --- | --- | --- |
| a new vector for A3 | One checker blamed `officer`, and the other `officer:1`. | `officer:1` |
| reading both parsers | A checkpoint with U+FFFD in an outside witness's name opened only in Go. | R7 refuses it. |
| a change to the Go | The limit on a roll's growth after the approval was in no chapter. | It is part of L11. |

Over twenty checks had no bad vector under their number, and no record in the vectors had a paper of two elements. A test now compares
the specification's numbers with the vectors. C6 has none, since it takes ten million members, and A2, A17 and R4 need something from the user too.

Both checkers verify the records of the demo, of rehearsals with classes in which one mixer cheats in its shuffle and another in its
decryption, and of a rehearsal whose slices have several chunks. They verify three stored records of the first release too. The second
checker was also run once against the live replicas of the custodians' tests, where two custodians stood in for two of seven mixers.

## Design

- **Ed25519.** noble's `verify` multiplies by the cofactor, and the log's rule does not. So the checker evaluates the
  equation itself, on noble's points.
- **Batches.** Proofs of knowledge and credentials are summed 1,024 at a time under random 128-bit weights, and so are all
  the equations of one shuffle. A failed sum is halved until the first false equation is found, so the report still names one check.
- **One sum for a chain.** At first each shuffle was checked alone. Now the equations of all of a box's shuffles are added up, so each
  list is decoded and multiplied once. They are tried singly only if that sum fails.
- **Threads.** The proofs of claims and ballots, and the sums over lists, go to one thread for each core, up to 16.
- **Sources.** Each file is asked of every known copy in turn. Tiles are fetched under a URL that names the election, and never from the
  browser's cache, which kept an earlier election's for a year. A file that nobody supplies gives `unfinished`, and blames nobody.
- **Memory.** The record is held whole. That suits some thousands of ballots, and `hustings verify` is for more.
- **Exit status.** make turns any failure into status 2. `make second-check` runs in question mode, where make hands on a 1.

## Figures

The smoke workload on production groups has about 4,040 entries, 1,982 ballots and 7 mixers. The first version took 46 to 49 s in Node and
16 s in Chromium, on a busier day. These are three alternating runs, in seconds, on 32 shared vCPUs with a load of 40 to 150. Chromium ran the
board page's worker against a static server.

| checker | record | vCPUs | Node 20 | Chromium |
| --- | --- | --- | --- | --- |
| `4b5525e` | version 1 | 8, of which it uses one | 30.3, 27.8, 32.0 | 10.0, 9.4, 10.9 |
| today's | version 1 | 8 | 6.9, 6.1, 9.7 | 4.0, 3.8, 5.3 |
| today's | version 2 | 8 | 6.3, 6.4, 11.0 | 3.3, 3.9, 4.4 |
| today's | version 2 | 4 | 8.4, 11.1, 10.5 | 4.2, 4.3, 3.6 |
| today's | version 2 | 2 | 12.1, 12.7, 12.0 | 5.5, 5.7, 4.6 |
| today's | version 2 | 1 | 20.9, 21.9, 23.4 | 8.4, 10.6, 8.5 |

The worst gap was the idle cores, and most of the gain is from threads. On one core, Node takes twice the target of 10 s. There the log takes
14 s, the shuffles 6 and the slices 1.3. The profile is flat: reducing big integers is 38% of it, spread over the subgroup checks of G1 (24%),
ristretto255's decoding (20%) and the bucket sums (28%).

I expected a newer Node to match Chromium, and it did not: Node 24 took 18 s on one vCPU and 6.9 to 7.7 s on four. Checking G1's subgroup by digit
sums, as the Go does, could save at most a quarter. It was not built, because it needs a decoder and a hash to the curve of our own, and this checker is
worth having because it leaves those to another library.
