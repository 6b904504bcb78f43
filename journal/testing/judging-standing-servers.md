# How the judge holds meetings and several elections

The judge's checks were written for one election in one folder. Meetings and charters put many logs in one run, and nothing but the product's own rehearsal had checked them under faults.

| option | verdict |
| --- | --- |
| New checks for a meeting, as the rehearsal has | They would repeat about 600 lines, and start out weaker. |
| One history, with each event marked by its election | Every step and reader would need that mark. |
| A folder for each election or vote, laid out as a whole run is | Chosen. The checks of receipts, forks, chains and counts apply as they stand. |

Each election's voters run in a child process, with a history of their own and a link to the history of the faults. A meeting's devices outlive its votes, so they share one history, whose events carry the vote's number.
A vote has no timetable, so two checks replace those of the close. It must have a result unless the chair made it void, and each member must learn whether they were saved or late.

Two first guesses were wrong. Killing three groups takes three mixers with two replicas, which is [a documented halt](../../docs/security.md#halts-and-losses), so the scenario kills two.
And a killed server's processes can go on writing for over half a second, so each group now has a PID namespace and dies at once, as a machine does.

One check is looser in a meeting than in a poll. A claim that ends as `too-late` may be in the log, because [a device gives it up](../meetings/bugs/claim-never-ends.md) at the close. No ballot can follow it.

[The first runs](trials/judging-meetings-and-the-new-path.md) found one bug.
