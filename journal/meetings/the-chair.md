# The chair

## The problem

A hall waits while the chair puts and closes each vote, so every step must be quick. The chair's laptop or desk may die at any moment, and the screen must never show a result that nobody has checked.

## Choices

**The chair stores nothing.** The first plan kept each signed notice in the desk's folder, posted it to every party, and copied the registrars' entries into each round. A second desk would then have needed that folder, or could have signed two wordings under one number. Once the meeting had a log of its own, all of that went. The chair reads the meeting's log, so a restart, a second desk and a command that lives for half a second are one case. Only an omission that no notice has carried yet is lost in a crash, and the page then shows the group as lost again.

**A Put is named by its contests.** A number from the page would have made it repeatable too, but prepared rounds can be put in any order, and an omission changes the number. Put goes on with any unclosed round that has the same contests. If the chair omits a group while a Put waits for that group's keys, the Put voids its round and begins another, so one click ends the wait.

**One reader for each round.** The ordinary checker follows each round from its notice, and shows its state after each checkpoint. That gives the stage, the turnout and the result with no timer, and the result is the desk's own count. The alternative was the replicas' status for the stages and a check after the result, which polls, and leaves all the work until the hall is waiting. The fear was that the full checker would hold up a Put. So it was timed against a reader that only waits for receipts, in five rounds with 20,000 on the roll, 1,000 present, and three replicas, issuers and mixers, all on four cores.

| the checker's lag behind the light reader | least | most |
| --- | --- | --- |
| the last key, after which the chair can approve | 6 ms | 16 ms |
| the opening, which only the screen waits for | 35 ms | 133 ms |
| the result | 9 ms | 77 ms |

That did not pay for a second reader. Only the groups' health is asked for on a timer, once a second, and no step waits for it. A report drops its ballots once it is verified, and a chair's heap grew by 21 KiB for each of 59 empty rounds.

**The countdown is an entry, and any desk carries it out.** A timer in the page would end with a reload, and one in a request with the desk. If members cannot vote when it runs out, the desk calls it off. Waiting until they can and closing then was rejected, since it would shut out exactly those who had been kept waiting.

**The page declares ties.** An election's default is a lot, which in a hall would settle a tie before anyone could ask for a run-off.

**The screen needs no sign-in.** Otherwise the projector's computer would hold a session that can adjourn the meeting. It shows only what the replicas show to anyone.

**A ranking's chart gives each candidate's highest total.** First preferences can show the winner with a shorter bar than a loser, and the last stage shows most candidates with none.

**Attendance is each round's claims.** A check-in before the first vote would need a new entry, or the issuers' word on their connections. A trial motion gives the same number from the record, and lets members practise.

## What went wrong

- The chair first reused the meeting's approval for each round. That hashes the registrars' entries in the log's order, so with two registrars a Put could be refused. Copying in order would have hidden it, and left any one replica able to block every round. The chair now approves the round's own roll, whose blobs the notice fixes.
- A countdown that was called off and begun again within one second had the same time as the first. The log took it for a repeat, and the vote never closed. Only a real browser was quick enough to show it.
- With a countdown, an outage and six-figure numbers at once, the screen's side panel overflowed at 1280 by 720.
- Enter in the title field would have put a half-written motion, since a browser presses a form's first button. A disabled button now comes first.
- With one of five groups frozen and omitted, an unprepared Put took 3.9 to 4.4 s, against 1.5 s. The guess was the checker, which waits a second for its first server, twice. It now asks lost groups last, and that gained nothing: 2.5 to 3.2 s pass while the round's nodes make their keys.

## Left out

The agenda lies in one browser, so a spare desk does not have it. The chair's page and the screen are in English only. The desk logs who gave each order, but the minutes do not name them.
