# The roll is the latest list

**The problem.** A later list could give one person two votes, or none, after only a warning. A member with a new id, name and address got a second code while the first still voted. A newcomer on a leaver's id got no code.
A code that had gone to a wrong address still voted after the correction. Reviews showed each with the real programs. And one fresh export took a registrar 20 commands and three edits by hand.

**The cause.** A list could be the whole membership or only the joiners, so a missing id meant nothing. The import had to guess who was who from names and addresses, in about 840 lines. Each review found a case that the guesses missed, and four known issues said that no guess could find the rest.

**The decision.** A list is the whole membership, and the import guesses nothing. Striking a missing id is right whether the member left or was renumbered. Replacing a code is right whether the member moved or the id changed hands.
`internal/party/registrar/importing/import.go` gives the four rules. A cut-off file would strike many members, so a person types the number, and `--yes` never gives it.

## What the rules alone missed

- **The gap before the amendment.** An old slot can claim until the officer has struck it, so a renumbered member could vote with both codes. Each import therefore stores its strikes and replacements as *duties*, in the same transaction, and new codes are held until the board shows them all.
  Replaced codes are held too, since a member may move to an id that is not new. If a slot claims first, its duty can never be done, and the hold lasts until a person imports again and decides.
- **Who claimed.** The test with random edits found that I named the wrong person. If a slot claims between an import and its replacement, the book already has the next member's details. The event that calls for a replacement now keeps the row to which the code went.
- **A second slot for one id.** A move between classes, and a struck id that returns, both need one. The earlier slot goes into a table of its own, so the table of members keeps the id as its key, and no migration rewrites it.
- **Whether a code has gone.** A mail is noted after it has gone, so a crash or a running mailing can hide one. Once any mailing has begun, a changed email address always replaces the code. A folder that was restored assumes that every code has gone everywhere.
  To replace at every change would be simpler, but a new postal address would then cancel the code of a member who has it by email.
- **A change of name replaces the code too.** Two members may share a mailbox, and a club may hand out letters by name. The price is a new code for a corrected spelling. Case, accents and punctuation do not count.

## Wrong lists

The first random test gave both registrars the same right list, in an election without classes. A walk on the real programs, which skipped steps, found what that hid. The test now takes wrong lists through any of the steps, with classes. Each cause was something that the board cannot take back:

- **A request to strike.** I had read the request as the registrar's present wish, so a member who was back on the list was never mailed again. The book now notes that they are back. After `roll strike`, that takes the number for `--readmit`, for the reason below.
- **The first registrar's slots.** The others refused a second slot that their own list did not call for. If it was published, no list ever fitted again. They now follow each member to their last published slot, and count that as a strike, which a person confirms.
  To keep the member's old slot would save them a new code, but the first registrar has already asked to strike it, and an id's last slot is its present one everywhere. A second slot that is not published is still refused, and the first registrar drops it once it is needless.
- **A claim.** A folder that was rebuilt gave a code for a member's new slot although their old one had claimed. It now strikes the new one.

## Options that I did not take

- **Readmitting a struck id without a number.** A member who was struck by hand, as a postal voter might be, would come back with the next export.
- **Letting the list always win over a correction.** A club's restart with its unchanged file would undo the help desk's work. The history now holds each former row in full, so the rule is plain: a detail that a correction replaced does not come back, unless the name changes too.
- **Ids from row numbers, for a list that has none.** Sorting the list would change every id. The email address is stable, and those who share one all get their names added, so that the order of the rows does not matter.

## Doubts in a list

A hidden row always shows as a line break in a cell, so the import refuses every line break, and the guesses about which ones looked like rows are gone. `TestStrayQuotes` puts quotation marks at 3,000 random pairs of places.
Two rows with one name and address, a listing of the roll, and a column that marks the dead were warnings or were not noticed. Each now stops the import.

## Limits

One person who is on the list twice, under two names or addresses, has two votes. So has a voter who returns with a new id and a new name or address, if the registrar confirms `--claimed` wrongly, or has confirmed their leaving before.

The book streams past the list, and only the members who differ are kept. The parsed list and a slot file were still held in memory, until they were [sorted on the disk](a-registrar-of-sixty-million.md).
