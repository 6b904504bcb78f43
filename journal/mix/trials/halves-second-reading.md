# A second reading of hops by halves

A reader who had written none of the mix tried to expose a row of [hops by halves](../hops-by-halves.md), with real mixers on loopback and a puppet as the mixer before. No row was exposed, and no honest mixer was named or moved.
It was then removed, and came back with these tests in 4611ad34. Each half is now also hinted to everyone, which this reading did not cover.

## Why it holds

The early half is never an input. It only puts chunks in a store that checks each read, so the design adds no way for a seed to meet two lists.
Announcing a half adds nothing either, since a stored column is already in the store's public feed.

Three points are easy to break later.

- The guard is the store's check of **every** read. A swapped file would otherwise put a tagged row under a true name.
- Cached square roots come from a folder that nobody authenticates. A root is accepted only if it squares correctly, and both signs give the same point.
- A seed does not hash the number of ballots. On a fork with another number, the same digest fails on the length of its index or of the first column's last chunk, before anything is stored.

## Planted bugs

| bug | caught by | was it caught before? |
| --- | --- | --- |
| The early half stands in for the named one. | `TestAFalseHalfIsNeverShuffled` | yes |
| The store trusts a file that it has checked, or one that it finds at its start. | `TestHarmBetweenTheHalves` | not by the tests of halves |
| The seed does not hash the input's name. | `TestOneHalfUnderTwoNames`, and both tests of snapshots | yes |
| The shuffle begins while the attempt is on its way to the log. | `TestNoHalfBeforeTheAttempt` | not by the two tests that were cited for it |
| A column is stored though part of its input failed. | `TestNoPartOfAnUnfinishedColumnLeaves` | yes |
| The half's index names a column of the last half. | `TestAHalfGoesAhead`, which then waits in vain | yes |
| A restart forgets which half was taken. | `TestAMixerTakesOneHalf` | yes |
| There is no limit on guesses. | `TestHalvesThatLeadNowhere` | not by the tests of halves |

## Liveness

With a deadline of 5 s, the puppet offered a half that did not exist, one with a malformed index, one that it never named, one that it sent at 160 bytes a second for each chunk, and ones whose last half it withheld or spoiled.
In the last two, the honest mixer was restarted too. Each time only the puppet was moved, nothing was decrypted until it returned, and every link passed alone.
Those runs took 17 s each and depend on the clock, so they are not kept as tests.

After one cheat, the next mixers take no second half of that box, and their hops are as slow as before. The tests also passed once in the production group. Every list had only one block.
