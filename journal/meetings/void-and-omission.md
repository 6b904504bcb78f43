# A void, and leaving a group out

## The problem

Every mixer holds a part of a round's key, so a round whose mixer is lost can never be counted. The chair must be able to give it up, and go on without that group. Both powers can be abused: a void to bury a result, and an omission to remove the one honest mixer.

## The void

A void is an entry of the round's own log, so the board orders it against the result, and only one of them can happen. In the meeting's log, both could have stood.

Before the close nobody knows any vote, so the chair's word is enough. After it, the last mixer to decrypt knows the outcome first, and could tell the chair. So the chair can then only ask. Each replica signs ten seconds after it saw the close, and prefers a result if it has one. A mixer that withholds its shares still blocks the count, and no design can prevent that. The report then says that shares may have left, which it does whenever every mixer's shuffle of some stack is in the log. Looking for decryption entries would not do, since shares reach other nodes before their entry does, and a mixer that lags has not seen the void.

The first draft had one kind of entry, whose meaning depended on its place in the log. A phone gets signatures without receipts, and could not have told a request from a void. There are now two kinds, each valid in its own phases.

A void round keeps its phase, and its log merely takes no more entries. A new last phase was the obvious choice, but much code takes "mixing or later" to mean that the boxes are closed and stacked, which is false after an early void.

## Omission

The notice names groups, and everything else about the parties follows from the meeting's manifest. So a chair cannot add a mixer of their own. At most one mixer goes, and only from three or more, which is why secrecy needs exactly two honest ones. Issuers may go as far as the threshold, which stays, so forging takes as many as before.

The limit is by role and not by group, since a charter may give each machine a group of its own, and one site's loss then takes three names.

An omitted party's card is dropped, and the later ones move up. Keeping its index would have spared devices a mapping, but every loop over the mixers would have had to skip it.
