# Three random seeds halted for good

The first 30,000 seeds with a liar on the rules of cd8ce37 had three in which nothing stood for five minutes, with four honest replicas and six honest witnesses running. None forked the log. The causes are as I read the traces.

| seed | cause | now |
| --- | --- | --- |
| 10012880 | Two of four ended an exchange. The other two found no log that would do, and took it that only the silent liar could help, so they asked for no turn. | Fixed. They ask for one if any of the four has stopped waiting. |
| 10028427 | My own change had a restarted replica sit out an exchange and wait for a marker. Two others lagged, and needed it to catch up first, as the second opinion on a snapshot. | Fixed by taking that change back, which reopens [a narrower halt](left-raft-by-itself.md). |
| 10017361 | One replica had applied about 850 more Raft entries that added nothing to the log, and no longer kept them. The others needed its snapshot. Nobody could confirm that position, and since a second replica had the same signed log, none took it on one word. | **Open.** |

`TestWitnessedSeedsThatHaltedForGood` replays the first two, which failed before. Each takes the same course as before until after the healing, so it does meet its fix.

The third passes now only because its course changes earlier. It replays at 61abf85, has no test, and no fix was tried. The simulation keeps far fewer Raft entries than the 64 MiB of a real replica, which makes it easier to reach there.
