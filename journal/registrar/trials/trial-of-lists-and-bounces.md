# A trial of later lists, bounces and the help desk

Someone who had written none of this code tried to break it on the real programs, as separate processes, with a real Postfix on loopback and the desk in Chromium.

## The method that paid

A seeded script held elections with two classes and one or two registrars. It edited the list at random: joins, departures, returns, new ids, swapped ids, reused ids, new addresses and new classes.
It skipped steps, killed commands, and let members claim between the steps. Some runs also corrected addresses, reissued codes, restored an old `roll/`, or began under the fourth release.
At the end everyone tried every code that they had ever held. Its first three runs found four faults. The random test in Go had missed them, since it had no classes, and both of its registrars took every list.

## What broke

| fault | cause | test |
| --- | --- | --- |
| A member outside the first class had no working code after any replacement. | The new code's key was made without the class. No test had replaced a code in an election with classes, and then claimed. | `TestAReplacementKeepsItsClass` |
| A bounce cancelled a code that its member held. | The address forwarded to two mailboxes, and one was dead. A mail now counts as lost only if it failed at the member's own address. | `TestForwardedMailKeepsItsCode` |
| A bounce in a server's own words was passed over in silence. | Only mails with a readable id were listed. | `TestABounceWithNoIDIsListed` |
| A member whom mail had not reached dropped out of sight once a letter was written, even with no address to post it to. | `printed` counted as delivered. The state stays, since a club may hand the letter over, and the status now counts such members. | `TestALetterWithNoAddressStaysInSight` |
| A club was never told to read its bounces. | Only the registrar's guide said so. | none: it is one line of output |
| In a list without ids, a member's id changed when a spouse joined with the same address. That struck them, or offered a voter a second vote. | The id depended on the other rows. A member now keeps the id that the roll or the slot file has for their name. | `TestASharedAddressChangesNoID` |
| In such a list, a voter who was dropped, and returned with a new address, got a second vote without a question. | The check for voters needed the same address. There the name is now enough. | `TestAVoterReturnsWithAnotherAddress` |
| In such a list, `Total: 4` became a member. | A name alone is a valid row. A total is now refused, and any other such row with a number gets a warning. | `TestAFooterIsNoMember` |

Putting the name into every derived id would also have kept ids still. But a corrected spelling would then strike the member, and registrars would have to type the name with each id.

Five more faults came from a wrong list that was then put right, or from a restore. They belong to [the design of later lists](../the-roll-is-the-latest-list.md):

- The second registrar could take no list at all, once the first had published a move between classes and then its reversal.
- An import that drew the unpublished slots again failed at every try, if it still moved a member whom an earlier one had moved.
- An id that passed to a new person in another class made the second registrar confirm a difference that was not there.
- A member whom one registrar had asked to strike by mistake was left out of its mailings for good.
- An import into an old copy stored new slots before it saw that the board had slots of which the copy did not know.

## What held

- A filler database of 6 million members migrated through four kills. The last run took 38 MB, and left no row without its sum.
- The count of commits refused a copy from before the migration, an older copy, and a later copy once another had been accepted.
- A forged, a replayed and another election's bounce changed nothing. Postfix's reports of failure and of delay led to letters.
- LOGIN worked with both odd prompts, and a mailing ended 3 s after the officer's stop.
- A list of only joiners struck nobody, with `--yes`, in a club. Nor did a short list at a registrar.
- A club with a list of `Name,Email` took six later lists, with three kills during each, and every listed person ended with one vote.
- The desk corrected an address with the mail server down, kept typed text across a kill, found members as callers spell them, and gave a plain sentence after 10 s without the board.

On three cores that also ran the nodes, with a million members, in one run each: the first import took 5.0 s and 460 MB, and a later list with one changed row 5.6 s.
One with 2,000 strikes took 10 s, `roll correct` of one row 0.04 s, and `roll bounces` 3.7 s.

## What is left

- After the officer's stop, an import still takes new members, and the status still advises a mailing, which is then refused.
- A restored copy may name the wrong person as a voter if ids changed hands since. The import then stops for a decision.
- Not tried: later lists through `join`, a board of several replicas, damage to the write-ahead log, and a replacement that the board takes without answering.
