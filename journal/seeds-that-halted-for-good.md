# Three random seeds halted for good

The first 30,000 seeds with a liar on the rules of cd8ce37 had three in which nothing stood for five minutes, with four honest replicas and six honest witnesses running. None forked the log. The causes are as I read the traces.

| seed | cause | now |
| --- | --- | --- |
| 10012880 | Two of four ended an exchange. The other two found no log that would do, and took it that only the silent liar could help, so they asked for no turn. | Fixed. They ask for one if any of the four has stopped waiting. |
| 10028427 | My own change had a restarted replica sit out an exchange and wait for a marker. Two others lagged, and needed it to catch up first, as the second opinion on a snapshot. | Fixed by taking that change back, which reopens [a narrower halt](left-raft-by-itself.md). |
| 10017361 | A replica that lagged [took a snapshot on the liar's word](snapshot-on-one-word.md). It held the true log, at a false position far ahead. Every later exchange chose that replica's Raft log, and nobody could confirm the position for the others. | **Open.** |

`TestWitnessedSeedsThatHaltedForGood` replays the first two, which failed before. Each takes the same course as before until after the healing, so it does meet its fix.

The third passes now only because its course changes earlier, and replays at 61abf85. `TestWitnessedFourRestartThoughALiarGaveOneTheTrueLogAtAFalsePosition` plants the same state, and is expected to fail.
I first took the position for 850 real entries. A replica could take a snapshot on one word if it leaves its signed log as it is, but a liar could then give a false position to any replica that catches up, and not only to one that lags alone.
An exchange could instead pass over a log whose position no second replica can confirm. I tried neither, since there was no time for the random runs that they need.
