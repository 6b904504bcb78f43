# Paper ballots

Members may return a paper, which counts only if they did not vote online.

- [Paper ballots](paper-ballots.md) are keyed twice and attested by the registrars, under [the seal](../closing/the-seal.md).
- [Lost paper votes](lost-paper-votes.md) says how a paper could be lost, and what now stops that.

Each bug has a file in [bugs](bugs), which is named for how it showed.
