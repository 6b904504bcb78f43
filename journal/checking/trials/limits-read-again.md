# The limits, read again for the sixth release

Most arguments that a limit has no fix were written before the strict quorum, the fronts and HotStuff-2. A model that wrote none of them read each again beside today's design. These are arguments, and no model checker has tried them.
One had a gap that could be closed. Three had become untrue in their numbers, and three limits were wider than the security page said.

| limit | verdict |
| --- | --- |
| [A liar and two lagging replicas hide a change](../../pages/bugs/hidden-change.md) | **Wrong, and [fixed](../../voting/bugs/lagging-replicas-gave-their-word.md)** for any change that is over 30 s old. |
| [A change does not stop a ballot on its way](../../voting/claims-name-changes.md) | It stands. The device may have gone, and a number in the ballot would let a liar mark it. |
| [Two restarts beside a dead replica and three dead mixers](../../board/two-restarts-beside-a-dead-replica.md) | It stands, and under the strict quorum it needs no restart. See below. |
| [Two bad replicas fork the log](../../board/two-bad-replicas.md) | **Out of date.** It holds only for the plain quorum. The strict one gave up voting with four replicas and no mixers, so it takes three. |
| [One bad replica and three bad mixers fork it](../limits-of-the-design.md) | It stands. See below for mixers that are merely stale. |
| [Three lost disks lose saved ballots](../../board/bugs/three-lost-disks.md) | It stands. A majority's receipt must count as saved, and mixers hold no entries. |
| [A fork and a lying issuer give two credentials](../../voting/fork-and-lying-issuer.md) | It stands, since two sets of three issuers share only one. **Its fork now takes three bad replicas.** Fronts hold no share, and add nothing. |
| [A fork of one ballot is decrypted](../../mix/a-fork-of-one-ballot.md) | It stands, and **is wider than was said.** See below. |
| [A restored mixer decrypts a second list](../../mix/restored-mixer-decrypts-twice.md) | It stands. A mixer's votes are new state, but they are lost with its machine. The replicas that would remind it are the ones that forked. |
| [All the registrars vote for absent members](../../registrar/registrars-vote-for-members.md) | It stands. Sign-in adds a source of identity, but it only releases one registrar's code, which that registrar has anyway. |
| [One registrar shuts a member out](../../registrar/one-registrar-shuts-out.md) | It stands. Return codes are one from each registrar too, so paper is no way round it. |
| [Three issuers cast for unused claims](../../voting/unused-claims.md) | It stands, and **is wider than was said.** They can make such claims, by logging a member's claim and withholding the signature. That member knows, and has no proof. |
| [A page's host picks its victims](../../pages/chosen-victims.md) | It stands, and **is wider than was said.** Each front of the host's group can do it, and so can its content network. A stored copy of the page pins nothing, since its origin can replace it. |
| [Claim and cast are matched by time](../../voting/matching-by-time.md) | It stands. Keeping the two sides in different groups hides addresses, and the log's order is still public. |
| [Two custodians and five mixers open the ballots](../../mix/custodians-and-secrecy.md) | It stands. They work offline, so no quorum, seal or front comes into it. |
| [A mixer withholds the result](../../mix/the-last-mixer-can-withhold.md) | It stands, with slices as with full shares. |
| [A flood holds the poll open](../../closing/flood-holds-the-poll-open.md) | It stands, but **its first lines are out of date.** An overload is no longer an outage, so the flood must let no member through. The cap that sign-in now has would let a longer flood close the poll on everyone. |
| [A slow line misses the last call](../../closing/no-deadline-waits-for-all.md) | It stands. The waiting room helps only once a request has arrived. |
| [Shuffling takes variable time](../limits-of-the-design.md) | It was never impossible, and is still not done. It needs an oblivious sort and a prover in constant time. |
| [Papers are attested](../../paper/paper-ballots.md) | It stands. No proof reaches from a record to a sheet of paper. |
| [Any party can stop the set-up](../../board/bugs/unbounded-entries.md) | It stands. The ballot key needs every mixer, and the roll every registrar. |

## Four replicas and four mixers

Voting must go on with three replicas and five mixers. A set of four replicas and four mixers shares only two of each with such a quorum. So if it could vote, or admit restarted replicas, then two bad replicas beside two bad mixers could fork the log, which is promised not to happen.
Under the plain quorum the two need only be stale, which is how they look after a restart.

## Mixers that have forgotten

A mixer has no rejoin, so one that was wiped or rolled back counts as bad. A rejoin would keep three honest ones from helping one liar to fork.
But a mixer hears only replicas. To hear an honest signer of every quorum beside one liar, it would need four. It cannot tell an old disk from a good one, so it would wait at every start, and three replicas and five mixers could no longer resume after a power cut.
If only a mixer with an empty disk waited, three of those, at any times, would halt a board that has lost two replicas. That trades a halt by accidents alone for a fork that needs a liar, so it was not built.

## One ballot

Mixers are now witnesses, so it seemed that each could compare the log that it decrypts with the one that it has seen stand, and with the issuers'. That would catch a careless fork, and it was not built, since the same attackers need no fork.
A majority of the replicas signs the close. Three liars can let one ballot in, refuse their votes to every later batch, and close the poll. Every honest party then holds the same log, of one ballot. The other members get no receipts, so the attack is plain, and the vote is public all the same.
