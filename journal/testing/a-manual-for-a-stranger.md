# A manual for a stranger

[The last cut](a-shorter-manual.md) made the guides shorter by making their sentences denser. A reader in the role of a buyer then took "the board" for the body that members elect, and could not parse a rule about namesakes.
With charters, meetings and the journal, the guides outside the promises, security, performance and older versions had grown to 33,900 words. Five pages each began a set-up, and none chose between them. They now have about 24,300.

## What changed

| change | why |
| --- | --- |
| A first page picks the set-up, and explains the roles and the everyday words. | Three tables had each explained the roles, and the only glossary was for contributors. |
| The guides say "replica" and "the log". | `board` stays as the name of a role and a command, and in messages, since scripts and stored manifests have it. The first page says so. |
| The board's page is gone. | Its rule for the close is the officer's concern, and the rest overlapped the page on replication. |
| Fronts and the page's hosts share a page. | An operator reads both for one purpose, which is to take a crowd. |
| The journal is explained once. | The club's page and the registrar's each had their own account of places, moves and losses. |
| Tables of flags, of messages and of what an import asks about are gone. | The help, the page or the refusal says the same where it is needed. |
| Hard rules have an example. | The rejoin, margins, missing papers and namesakes could not be followed without one. |

Nothing was moved into the specification. I compared the commands under each heading before and after, and only an example's contest has changed, from `board` to `council`.

## What I rejected

- **One page for every way to set up.** A reader follows exactly one, and would have had to skip two thirds of each step.
- **The runbook inside the operator's guide.** They share almost no text, and one is read at leisure and the other at night.
- **Moving the table of guarded failures out of the guides.** It would have saved 880 words of the count and none of the reading, and a test keeps its names true only where it is.

## Internals that left the guides

No user acts on these. They are the values of release 7.

- [The beat](../board/one-beat.md) is 50 ms, or 20 ms above 4,000 entries a second, or 10 ms below 300. It grows to 200 ms while small rounds are answered slowly, and a lone entry goes at once. Below 4,000 a second, all clients send to [one replica](../board/one-author-a-round.md), and to the next every 2 s.
- A replica checks new entries together, at least 10 ms apart. While it keeps new connections waiting, that time is three times as long, since large batches cost less. It checks others' batches while the votes go round, and one sync covers all that was applied during the one before.
- Replicas exchange heartbeats every 50 ms, wait 100 ms for the last of them before they call the mixers, and dial a silent stream again after 3 s. Otherwise a mixer gets one message a second from each.
- Nodes ask the replicas in turn whether to [rest](../board/an-idle-election-rests.md), so one liar can keep them awake, but not at rest. Nobody is barred from leading, and a false signature only ends its stream.
- A replica that restarts between the approval and the opening takes no claim or ballot until three issuers have answered. Once the result stands, views stop, and a replica fetches the finished log with no hearing.
- The roll's keys stay on disk, and a node checks each read against a tag in its memory. Nodes decode each list once, into scratch files whose loss costs only time.
- A mailing leaves a mail server alone for five minutes once it has been silent for 15 s, if there are others. A registrar tries its journal for 5 s, or waits 20 s for a bucket that hangs. `roll serve` tries its mail password every ten minutes.
- A portal counts as down once the registrar's own try fails too, or three sign-ins in a row, with bad tokens for three different accounts.
