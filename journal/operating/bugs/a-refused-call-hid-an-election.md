# A refused call hid an election from the desk

The desk knew calls by name, which is the office and a number, and never adopted a name that it had. But groups do not store a call that the charter forbids, so another desk or a terminal can take that number. When two desks called at once, the loser showed its own refusal for good, and never the poll that was open.

The refused call now moves to a key of its own, with its reason and its draft, and the desk follows the accepted one. To replace it outright would have lost the reason within five seconds. The desk also takes up a call that it saw refused, once the replicas say that its poll has opened all the same. That case was found by reading, and only the test has shown it.

Three smaller faults came from the same trial.

- A desk that stopped between signing a call and noting it gave the number to another draft, and then said that the first had been called already. It now signs again.
- On a full disk, an extension that the board had taken was shown as an error, because its note had failed.
- Stop did not say that a withdrawal still waited for a registrar, although the stop ends it.
