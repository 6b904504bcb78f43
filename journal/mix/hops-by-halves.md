# Hops by halves

This design [gained nothing at first](trials/fifth-mix-on-separate-machines.md#why-halves-did-not-gain), and 89804453 removed it. 4611ad34 brings it back, since it [shortens the hops of a faster shuffle](trials/the-mix-beside-the-fourth.md#each-change). A gain in the whole time is still not shown.

## The problem

A seed must hash its whole input's name, so a mixer could give out nothing until the mixer before had finished. Six hops each took a whole list's time on the wire, one after another.

## The design

[Lists by column](lists-by-column.md) let a mixer finish the first half of its columns while its last half is still arriving. It announces that half, and the next mixer fetches it.
When the whole list has a name, the next mixer draws its seed, logs its attempt, and finds the first half in its store. A hop should then take half a list's time, and a little more.

| danger | what prevents it | test |
| --- | --- | --- |
| A tagged half, and the true one after a restart, meet one seed. | The early half only fills the store. A shuffle reads every chunk by the sealed name. | `TestAFalseHalfIsNeverShuffled` |
| Something leaves before the attempt is logged. | No seed exists until the input has a name, and no shuffle begins until the mixer's own log holds the attempt. | `TestNoHalfBeforeTheAttempt` |
| A pause shows where a withheld row goes. | No part of a column is stored until all its input is decoded. | `TestNoPartOfAnUnfinishedColumnLeaves`, `TestAHalfGoesAhead` |
| One chunk holds parts of both halves. | Each column has its own chunks. | `TestListsByColumn` |
| Halves that no entry names fill a disk. | A mixer takes one for each box, and notes that among its stored steps. Its limit on guesses stands. | `TestAMixerTakesOneHalf` |

| option | why not |
| --- | --- |
| Hand the shuffler the early half decoded, and stream its output in order. | A prototype did that, and left checking the half to its caller. A reviewer then exposed 500 rows of 500. It also holds half a wide list in memory. It would save about half of the first half's computing time on each hop. |
| Take a later half, and delete the one before. | A cheat could name chunks of the ballots as its half, and have them deleted. With one half for each box, only the hops after a cheat are slower. |

## Measurements

Seven mixers, one replica and the checker each had a network namespace, with 50 Mbit/s each way and no added delay. They mixed 240,000 ballots of the test suite, so that three cores sufficed and the wire set the pace.
A list needs 2.5 s on that wire. The runs alternated, and the two programs differed only in the least size that is halved.

| seconds from the close | whole | by halves |
| --- | --- | --- |
| to the last list | 20.3, 21.3, 19.7 | 14.3, 13.9, 15.4 |
| to the verified result | 31.7, 31.3, 30.8 | 30.9, 29.9, 30.5 |

The last list comes 29% sooner, and the result only 3%. Every node must still fetch all seven lists, and less of that is done during the shorter hops.
I had expected the last list after 9 s. A hop took 1.5 s at best, and the first took 3 to 4.5. A mixer now sends and receives urgent data at once, and my guess is that its requests wait behind what it sends. That was not examined.

These runs had no separate machines and no real arithmetic.
