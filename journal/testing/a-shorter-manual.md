# A shorter manual

The README, the changelog and the guides had grown to 61,190 words, and the aim was about 30,000. Most of the README was a table of 20 known issues, of which only four were bugs.

## What went, and where

| text | what became of it |
| --- | --- |
| Messages and flags that a command explains when it refuses, or in `--help` | Dropped. The guides keep each step, limit and reason. |
| The changelog's list of every fix in releases 2 to 4 | Dropped, since the commits and this journal have them. The upgrade steps stay. |
| Known issues that are limits of the design | One page, `docs/security.md`. Their tests are still expected to fail. |
| How older records differ, each wait before the close, the rules for a host, and the stored formats | Moved into the specification almost as they were, since a program must follow them. |
| The formats of a workload and its report | Moved beside the workloads. |

The last two rows are about 6,900 words. They left the count but not the project, so almost a quarter of the cut is a move.

I kept the table of promises whole. Dropping a row there would look like dropping the promise.

## What the rewrite found

The table of stored formats still gave version 4 for the manifest and the record. The glossary still called each replica a host, and the runbook told operators to keep a replica's host name for the letters' sake, where version 5 needs the issuer's.

## Reading the seventh release's guides cold

After [the next cut](a-manual-for-a-stranger.md), I followed the guides with only the README and `--help` beside them. I set up a charter of three groups on loopback, imported twelve members, held an election and a meeting with two motions from a terminal, and verified both. I did not use the desk's pages or a browser. Every step worked in the end, but these needed a guess or a second try.

| where I stopped | what the guides now say |
| --- | --- |
| `hustings vote --board` took neither the mail's link nor its host, and `verify` did not take a group's address. | Under a charter, a replica's URL ends in `/board/NAME`. The member's guide had said that the letter has it. Teaching the command to read the link would be the better cure. |
| `verify` of a charter's export refused the election's fingerprint. | It needs the charter's. |
| `hustings call` refused the file that `hustings init` had written. | Delete `max_members`, `cards` and the groups. |
| `meeting put` refused a motion without an id. | A motion needs an id, a title and a rule. |
| `group import` called the office's column ignored. | It is used all the same. |
| The guides use `NAME` and "the first registrar" without explaining them, and a new election's file says `version = 6`. | Each is explained. That number is the file's format, and the election has version 7. |
| Only the guides for single elections had a trial on one computer. | The charter's has one too. |

I then read the guides beside their text at 3390e1a7, apart from the promises, the figures and the specification's index. Few facts had gone altogether. Among them were the meaning of a constituency's `columns`, that `roll import` does not wait for the other registrars, that a club's officer needs nobody's agreement, and what prevents a forgotten claim.

The commoner harm was a pronoun whose noun had been cut. The journal's page came to say that a club's declaration states that its owner was proved wrong, where it states only that the club went on by their word. So after a cut, read each sentence that follows a deleted one. The mends cost about 700 words.
