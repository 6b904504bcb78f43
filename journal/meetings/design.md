# A meeting is a log of notices, and each round is an ordinary election

## The problem

An annual meeting with 17 votes needed 17 elections, and so 17 codes for each member. The aim was one set of codes, a motion on the phones within 3 s, and its verified result within 3 s of the close, with every promise about counting kept.

## One log for all rounds, or one for each

One state machine could have held all rounds. Every reader of a log assumes one poll, one set of keys and one close, so that meant new replicas, mixers and checkers in two languages. With a log for each round, the only new rule about a claim or a ballot is that its class must have a contest. The price is that a board must form for each round, which takes 0.5 to 0.7 s on four cores.

Keys could not be shared between rounds either. A mixer decrypts one list under one key, and a credential that served twice would link a member's ballots.

## Where notices live

The first design had the chair send each notice to every party. Each would store one for each number, and ask the others for those that it had missed. That is a second agreement protocol, with its own answers for a restored disk, a chair who sends two wordings, and a record that lacks a round.

Instead the meeting is itself an election, with no contests, and notices are entries of its log. The board already gives one entry for each key, catches a node up, and refuses an old copy. Registrars, the help desk, the site and the address book work on it unchanged. A notice costs one more entry before a round begins.

Its issuers and mixers make keys that nothing uses. Leaving them out would have needed exceptions in the set-up, the health checks and the intake node. As it is, they show before any code is mailed that every group runs, and that each mixer's backup restores. Rounds therefore need no backup entry.

A notice carries the chair's signature on the round's first entry. So preparing a round is one step, and the chair never waits for a board that has yet to form.

## The roll

Codes and the registrars' signatures bind the meeting, so a round takes the same entries again. The first design had the chair copy them. A chair could then leave out the reissue of a stolen code, so the replicas copy them instead, and open a round only when it has every reissue that they know of. A round takes no claim before it opens, or the stolen code could come first.

A round's manifest names each registrar's blob. Otherwise a registrar could sign a second roll for one round alone. The roll therefore cannot grow, and rounds need not be put in rising order. That matters, since an amendment from the floor must come before a motion that is already prepared.

The checkers first had a rule that each round holds every earlier reissue. It was dropped: a registrar could spend its quota of reissues directly in a round, and so make the whole record fail.

A round's nodes get the roll's chunks by hard links, and do not check its keys again.

## When a round's nodes may stop

A node that stopped at the result could take the last copy of a list with it. So each replica first exports the round, and says so in the meeting's log, with the log's size and root. Once a majority agree, all stop. The same entries limit the live rounds to four, hold back the adjournment, and let the meeting's last checkpoint fix every round's log.

Keeping the replica's data folder would have saved the export. But a replica that missed a round, or has lost its disk, must get it from the others, and then has an export anyway. One form is less code. A look-up in a filed round reads its files from the start, which keeps nothing in memory.

## Connections

A round's node has no listener. The meeting's node serves its routes below `/r/K`, and lends it its clients. So connections between mixers, and those of devices, stay open from round to round. Only the board's streams are opened anew, while the round is prepared.

Devices hear of a round from an issuer, which asks the replicas and not its own node for that round. So the devices of an issuer that was left out still hear.

## Measurements

These are with 22 groups' servers and their nodes on four cores, beside other work, and 200 present.

| step | seconds |
| --- | --- |
| from the notice until every key is in the log | 1.4 to 2.1 |
| from putting a prepared round until 99% see it | 0.07 to 0.29 |
| from the close to the chair's verified result, mean of 8 rounds | 1.9, and 1.3 after [a stall was removed](bugs/short-mix-stalls.md) |
| from the result until the round is filed | 0.1 to 0.2 |

With 13 nodes in one process, the heap after a collection grew by 13 MiB between rounds 5 and 25. That is 50 KiB for each node and round, of which part is the round's manifest and notice, which every node keeps.

## Left out

No clock ends a meeting. If its chair is lost for good, the operators abandon it, and the rounds' records are kept one by one. The check of a group's disk counts a meeting as one election, though a replica stores every round.
