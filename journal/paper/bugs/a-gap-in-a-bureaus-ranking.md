# A bureau's ranking counted past a gap

**Found by.** A tester of the connectors, a model, on release 5.0.0.

**How it showed.** The BLT line `2 3 - 2 0` passed two papers on to a third preference, and another candidate won than if clerks had keyed them.

**Cause.** The general reader of BLT files drops a skipped rank.

**Fix.** BLT files, CSV cells and the desk all give the number beside each option to `paper.ReadMarks`. So equal ranks end a ranking, and too many crosses spoil a paper, where a file was refused before. `hustings count` reads BLT files as it did.

**Test.** `TestABureausMarksAreReadAsClerksWould` fails if a gap is dropped.
