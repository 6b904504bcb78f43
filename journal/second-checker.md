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

Two things are still open. A contest's "margin" is not defined, so this checker shows unused credentials without it. And no
vector has a completion whose input is a malformed blob; this checker passes over it, as there is no list to check it against.

## Design

- **Ed25519.** noble's `verify` multiplies by the cofactor, and the log's rule does not. So the checker evaluates the
  equation itself, on noble's points.
- **Batches.** Proofs of knowledge and credentials are summed 1,024 at a time under random 128-bit weights, and so are all
  the equations of one shuffle. A failed sum is halved until the first false equation is found, so the report still names one check.
- **One shuffle at a time.** Summing S14 over the whole chain would multiply each list once and not twice. It was not built,
  because the log costs more than the shuffles do, and a cheat would need the separate path anyway.
- **Memory.** The record is held whole. That suits some thousands of ballots, and `hustings verify` is for more.
- **Exit status.** make turns any failure into status 2. `make second-check` runs in question mode, where make hands on a 1.

## Figures

The smoke workload on production groups: 4,030 entries, 1,982 ballots and 7 mixers. The machine had 32 cores and a load of 60 to 90.

| where | time |
| --- | --- |
| Node 20, from a folder | 46 s, of which the log takes over half |
| Chromium, in a worker, from a static server | 16 s: log 8, shuffles 5, decryptions 3. The page's own thread never waited more than 15 ms. |
