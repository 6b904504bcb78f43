# A contest with too few papers was signed for

**Found by.** A tester of the registrar and its desk, a model, on release 5.0.0.

**How it showed.** One of a bureau's two BLT files was forgotten, and the loser won. In an election with regions, `--missing 2` for one region also covered another's forgotten file.

**Cause.** Only each box's fullest contest was compared with the marks, and `--missing` was a ceiling for each contest apart.

**Fix.** In every box and contest, papers and empty envelopes must equal the marks. Each empty envelope belongs to one class. `--missing CLASS=N` names it. A plain number is placed only in classes that are short in all their contests, and if that fails, the command asks for the classes. This replaced three partial checks.

**Test.** `TestEmptyEnvelopesAreCountedInEveryContest` fails without the comparison. `TestEnvelopes` has the forgotten BLT file.

**Cost.** Too large a `--missing` is now refused.
