# Tests and the code

These files are about how the project is checked and kept readable.

- [Rehearsals](rehearsal.md), also [random ones](random-rehearsals.md), and the judge are [two harnesses](two-fault-harnesses.md) for faults. The judge also holds [meetings and several elections](judging-standing-servers.md).
- Tests [cut the power](power-cuts.md), [fuzz the parsers](fuzzing.md) and [remove safety checks](mutations.md). They are kept [short](the-tests-in-six-minutes.md), [under the race detector too](a-shorter-race-run.md), and must pass on [busy machines](tests-on-busy-machines.md).
- [The code's size](code-size.md), [a search for mechanisms to delete](fewer-mechanisms.md), [changes for a reader](code-for-a-reader.md), [a shorter manual](a-shorter-manual.md) and [one for a stranger](a-manual-for-a-stranger.md) are about the rest.

## Measurements and trials

- [Figures before the seventh release](trials/figures-before-the-seventh-release.md)
- [Earlier bugs, tried on the seventh release](trials/earlier-bugs-on-the-seventh-release.md)
- [The seventh release, timed](trials/the-seventh-release-timed.md)
- [Findings against the third release](trials/findings-against-the-third-release.md)
- [An independent check of the promises](trials/independent-check.md)
- [The judge's runs](trials/judge-runs.md)
- [Judging meetings and the new path](trials/judging-meetings-and-the-new-path.md)
- [Judging seals and saved states](trials/judging-seals-and-saved-states.md)
- [Judging the fifth release](trials/judging-the-fifth-release.md)
- [Judging the final code](trials/judging-the-final-code.md)
- [Judging the sixth release's first fixes](trials/judging-the-first-fixes.md)
- [Judging the sixth release's later fixes](trials/judging-the-later-fixes.md)
- [Judging the one line, and the fixes beside it](trials/judging-the-one-line.md)
- [Judging the seventh release](trials/judging-the-seventh-release.md)
- [Judging the sixth release](trials/judging-the-sixth-release.md)
- [The promises of the seventh release](trials/promises-of-the-seventh-release.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
