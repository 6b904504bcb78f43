# The voter's path

A device claims a credential from the issuers, and casts its ballot at an intake node.

- [A credential](credentials.md) is a blind threshold signature, with [arithmetic of its own](credential-arithmetic.md). [An issuer trusts no replica](issuer.md), and the issuers make [all the classes' keys together](keys-made-together.md).
- [No group serves both sides](two-sides.md) of a vote, and [a claim names the changes](claims-name-changes.md) that its device has seen. Among many classes, a device loads only [its own sheet](class-sheets.md).
- A visit is [five requests](five-requests.md), which [fronts](fronts.md) can take off the parties. In a rush, [a waiting room](waiting-room.md) holds [a crowd at a bounded cost](a-crowd-at-bounded-cost.md). Devices [hedge without feeding an overload](overload.md), and nodes [outlast floods](floods.md). [The sag under a crowd](the-sag-under-a-crowd.md) was partly the host's.
- The costs were followed for [a voter](cost-per-voter.md), [a new device](what-a-device-costs.md), [a waiting one](what-a-waiting-device-costs.md) and [its handshakes](handshakes-for-nobody.md), with [generated devices](new-devices.md) that [cost little](cheap-devices.md).
- Devices get [HTTP/1.1](one-request-at-a-time.md), servers' [threads follow their load](threads-follow-the-load.md), and [the page pauses for less time in a crowd](a-shorter-pause-in-a-crowd.md).
- Four limits remain: [matching by time](matching-by-time.md), [unused claims](unused-claims.md), [a lost secret](lost-secret.md), and [a fork with a lying issuer](fork-and-lying-issuer.md).

## Measurements and trials

- [A voter's wait, stage by stage](trials/a-voters-wait-by-stage.md)
- [Backlogs on reserved cores](trials/backlogs-on-reserved-cores.md)
- [A restarted issuer need not wait under the strict quorum](trials/checking-the-issuers-wait.md)
- [The highest rate, and what limits it](trials/closing-rush.md)
- [The fifth release, timed on one machine](trials/fifth-release-on-one-machine.md)
- [The rush on separate machines](trials/rush-on-separate-machines.md)
- [The fourth release, timed against the third](trials/the-fourth-release-timed.md)
- [What the sixth release's fixes cost a voter and the mix](trials/what-the-sixth-release-costs.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
