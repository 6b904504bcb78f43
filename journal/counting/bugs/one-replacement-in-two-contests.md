# Recounts of two linked contests named the same replacement

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Each recount passed over only the other contest's first winners, so one person filled a vacancy in both.

**The cause.** The record holds no recount, and the command took the departures of only one contest.

**The fix.** It takes the departures of all linked contests in one list. It stops if a replacement also stood in a linked contest about which it has been told nothing. A first fix only printed a warning below the wrong name.

**Cost.** Such a recount needs one more word, such as `north:none`.

**Tests.** `TestNobodyFillsVacanciesInTwoLinkedContests`, and `TestEveryCombinationOfRulesMatchesANaiveCounter`, which interleaves the departures of three contests.
