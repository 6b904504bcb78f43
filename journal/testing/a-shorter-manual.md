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
