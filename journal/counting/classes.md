# Classes and boxes

A trial election of 2,000 members could not be declared: members had voted in another region's contest, and a society's 250 votes had counted
as one. Ballots are anonymous, so the count cannot look a voter up. Whatever limits a ballot must be in its credential.

## One key for each class

A credential is a blind signature, so the only thing that an issuer can put into it is the key. Each class therefore has its own key generation.
Deriving the keys from one (x + H(class), say) would have cost nothing at set-up, but BLS is linear: signatures on one message under two related
keys give the signature under a third. That was ruled out on paper.

The worry was the set-up at 256 classes, which is 2,560 entries with five issuers. Two changes keep it short. Deals are checked in parallel, ahead of
the state machine, since they need nothing from the log. And only a class's first confirmation combines the deals; the others are compared with it.
A rehearsal of 256 classes and 6,000 members on the production suite, on one shared 32-core machine with a load average of about 50, opened its poll
6.1 s after the start, and its record verified in 1.3 s. That is one run. A device asks for its own class's entries alone, so it fetches the same 12
receipts as before.

The lasting cost is a pairing for each class in each batch of ballots. `State.Check` sorts ballots by class so that no class is paid for twice.

## How a device learns its class

It must know before the member marks anything, and the claim now comes only with the cast.

| option | why not |
| --- | --- |
| ask a replica for the slot | It names the member to one more server, minutes before the cast. The answer has no proof, so a liar could waste the member's marking. |
| put it in the link | A typed code, from a letter, has no link. |
| share the code's 30 bits of slot | 256 classes would leave 4.2 million slots. |
| take 8 bits from the slot and the reissue count | It changes two stated limits for every election. |

So the class takes the first of the code's 13 secret bytes, and only where there are several classes. The first guess was that this left 96 − 23 bits
against an attacker who would settle for any of 6 million slots. That was wrong: the key is a hash of the slot as well as the secret, so each guess
tests one slot, and 96 bits remain for each registrar.

## Registrars who disagree

A roll's rows arrive after its entry is in the log, so the log cannot refuse an entry for what its rows say. Blocking the approval until someone strikes the
slot was the first design. After the approval it would have needed a second rule, since a slot that has not joined the roll cannot be struck. A disputed slot
now simply counts as struck, at any time, and `officer open` stops unless the officer states the number of members.

## Which contests share a box

Contests share a box when the classes that vote in them at one weight are the same. Requiring their whole electorates to be equal would give more and smaller
lists, and hide nothing more. The worst case is some thousands of boxes, so a box's index has two bytes.

## Small boxes

The first version also refused an amendment that left a box under 20 members. Writing the scripted election showed the trap: a removal cannot be taken back,
so one expulsion from a box of 20 blocked every later addition to any class. The rule also protected nobody, because the parties who amend the roll can already
vote in the place of everyone else in a box. It now applies at the approval only, and `officer amend` warns.

## Weights

A surplus multiplied two numbers of votes, which fitted 64 bits only up to 10⁹ votes. Six million members at weight 250 are beyond that. The product now has
128 bits, which allows 10¹³ votes in all. A weight is at most 10⁶, so only a roll of over ten million of the heaviest members can reach the limit, and the approval checks it.
