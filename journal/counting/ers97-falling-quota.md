# Two places where counts of ERS97 disagree

The count was written from the rulebook's text, as OpenSTV reproduces it, and compared with four counts by pyRCV2 and with the rulebook's model election. Two of the four differed.

**When a surplus waits (rule 5.2.2).** It is deferred if the surpluses do "not exceed either" the gap between the lowest two candidates, or the gap above a group that could be excluded together.
The first version read that as "one of the two is enough", which is how OpenSTV's source reads. In `r86`, the lowest two have 23 and 32, the next has 82, and a surplus of 25 waited. pyRCV2 moves it.
The words bear both readings, and the model election fits pyRCV2's. Moving the surplus is the cautious one. So Hustings follows pyRCV2, and `r86` matches.
That held up to version 5. [Version 6 takes the other reading](bugs/ers97-deferred-surplus.md), under which the stages of `r86` differ and its winners do not. The model election gives the same count under both.

That holds only for version 5. The model election fits both readings, and version 6 [takes the other](bugs/ers97-deferred-surplus.md), under which `r86` does not match.

**The falling quota (rule 5.4.8).** If papers become non-transferable before anyone is elected, the quota is worked out again. The third edition's preface names that as one of its three changes. pyRCV2's count of `r36` does not do it.
There the quota falls from 247 to 244.5 at stage 2. All four of pyRCV2's stages have the same votes as ours. But the larger surplus is part of the active vote, so the last seat needs 214.75 votes and not 213.5, and the candidate with 214 must wait for a fifth stage.
The winners are the same.

Leaving the rule out would have matched `r36` exactly, but the rule can decide a seat. In `TestERS97LowersTheQuotaUntilSomebodyIsElected` the quota falls from 40 to 36.67, and the larger surplus lifts the third candidate past the second. A society whose rules name ERS97 is owed the rulebook, and its text is plain here, so the rule stays.

The model election of 753 papers matches the rulebook's count sheet at all eight stages. Its file has no clear licence, so that was checked once and is no test.
