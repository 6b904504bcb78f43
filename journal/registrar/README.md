# The registrar

A registrar reads the member list, publishes the roll, and sends each member a code.

- [Its data](registrar.md) is [a cache of its journal](registrar-journal.md), and holds [60 million members](a-registrar-of-sixty-million.md).
- [A member list](member-lists.md) raises [questions about the columns](questions-about-columns.md) that are not read, and [the roll is the latest list](the-roll-is-the-latest-list.md).
- Mail is [tried again](mail-retries.md), [bounces lead to letters](bounces.md), and both use [plain words](letters-in-plain-words.md).
- Members can [fetch their own codes](code-pages.md), and [the help desk](help-desk.md) [searches](desk-search.md) for the rest.
- The code is [split by job](split-by-job.md).
- Three limits remain: [what no list shows](what-no-list-shows.md), [all registrars together](registrars-vote-for-members.md), and [one who shuts a member out](one-registrar-shuts-out.md).

## Measurements and trials

- [A trial of later lists, bounces and the help desk](trials/trial-of-lists-and-bounces.md)
- [What trying the registrar's journal and the list's questions found](trials/trying-the-registrar-from-outside.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
