# Meetings

A chair puts one vote after another, and the hall waits for each result.

- [A meeting is a log of notices, and each round is an ordinary election](design.md).
- [A void, and leaving a group out](void-and-omission.md), are the two powers that a chair could abuse.
- [The member's page](the-members-page.md) never guesses whether a ballot was in time.
- [The chair stores nothing, and shows only its own count](the-chair.md).
- [Rehearsing a meeting](rehearsing.md), its invariant test, and the figures on one machine.
- [Meetings on separate machines](trials/on-separate-machines.md) has the figures for 20,000 to 64,000 present.
- [Meetings tried with faults](tried-with-faults.md) lists what held and what did not.

Each bug has a file in [bugs](bugs), which is named for how it showed.
