# The close

A poll closes by what its log shows, so that both checkers can work out its timetable again.

- [The closing rule](closing-rule.md) rests on [stamps](stamps-at-the-door.md) and [test votes](test-votes-close-the-poll.md). It replaced timers that judged [outages](outages.md), among them [those of sign-in](sign-in-outage.md).
- [No lost key](lost-keys.md) leaves saved ballots uncounted. [One seal](the-seal.md) holds the count back for a meeting, paper ballots or the chair.
- The officer may make [some changes during a poll](changes-during-a-poll.md).
- Two limits remain: [no deadline waits for everyone](no-deadline-waits-for-all.md), and [a flood can hold the poll open](flood-holds-the-poll-open.md).

## Measurements and trials

- [What stamps and test votes cost a voter and the mix](trials/what-the-new-close-costs.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
