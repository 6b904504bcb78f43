# A club's copy kept a code that had strayed

A tester of the registrar's fixes, a model, found this.

**How it showed.** After the copy, a code went to a wrong address, and a correction replaced it. On the new machine the repeated correction replaced nothing, so whoever had the wrong address could vote.

**Cause.** A club's restore did not tell its registrar's book that it had forgotten anything. The book trusted its history, in which nothing had gone to that address.

**The fix.** The club records the gap before it pauses. Any later change of a name or address then replaces the code, and leaves the paper undecided. That costs a new code where none had strayed. The pause stands in for `roll confirm`.

**Test.** `TestAClubsCopyDoubtsWhereItsLettersWent`.
