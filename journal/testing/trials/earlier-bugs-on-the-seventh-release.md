# Earlier bugs, tried on the seventh release

The reviewers of releases 5 and 6 left a script for each bug that they found. Each holds a real election on separate processes, and says whether its bug shows.
A model that wrote none of the fixes ran them on 3390e1a7, with up to 14 at once on four cores. Later commits were not tried.
No run lost a saved ballot, let anyone vote twice or declared a wrong result, apart from those in which the script destroyed a club's journal and then gave a false word.

A script that no longer set up was given the steps that users now take. Where its test of the bug had to change too, that is said below, and it is not counted as having held.

## The bugs of release 5

| subject | scripts | held | too slow for the script | no subject any more |
| --- | --: | --: | --: | --: |
| operators, and copies of a club | 16 | 12 | 1 | 3 |
| registrars and paper | 30 | 30 | | |
| replicas, issuers and fronts | 9 | 9 | | |
| the page and the command | 9 | 8 | 1 | |
| the close during outages | 3 | 3 | | |
| counts and declarations | 20 | 18 | | 2 |
| mail, portals, lists and proxies | 19 | 19 | | |
| mixers and custodians | 4 | 4 | | |
| all | 110 | 103 | 2 | 5 |

The lost check code on a shared device, which still showed in release 6, is gone. The rollback of three replicas used to fork the log in half of its runs, and held in three of three.

**Too slow.** Two scripts restore a club while a member is between claim and ballot, stop the poll, and allow 60 and 70 s for a result. Both report their bug. The result does come, and verifies, within 120 s.
The short close needs issuers that have run since the opening, so a restored club waits for 70 quiet seconds. The guide says so, but `officer stop` said "Otherwise it closes now". That message now gives the condition.

**No subject.** All five need a club that has lost ballots by going on from a copy. With its journal, a club that starts from an old folder loses none, and clubs no longer have `--accept-risk` or `club move`.

| the old bug | what happens now |
| --- | --- |
| A copy closed at a time that had been extended, so a member could not replace a lost ballot. | The script reports its bug, since that member is refused. But their first ballot is on the record. The poll stays open, and a member with an unused code votes. |
| A moved copy started unasked, with no warning of a loss. | The script reports its bug, since the copy starts and does not warn. But it counts all four ballots. |
| Declarations and index pages left out the accepted risk (three scripts). | The nearest case is a false word to `journal move --store-is-gone`. Each of the six pages then gives the operator's word. None says that ballots may be missing, which is what the scripts look for, since a word proves no loss. |

**The steps that were added.** Clubs keep their journal on a share, and are restored by the usual command. Registrars no longer give `roll accept-copy` or `paper numbered`. Members press "Show my check code", and reserve from the first screen.
The page's hosts and the code page start before `/can-vote` is asked. The last attestation now publishes the papers, so in the script about a lagging replica it takes the place of the officer's command.
The balancer's script hung in its own clean-up, which was mended.

**Variants.** Of the scripts' 22 variants, 15 held, three more of the two slow scripts held with 120 s, and four were not run. After a false word, a member who had claimed on the lost machine could finish, and could not vote twice.

## The findings against release 6

| subject | outcome |
| --- | --- |
| a mirror that compresses, an escaped link, a report inside a mixed mail, a portal that signs with its secret, and one member's failed sign-in | 5 of 5 held |
| six member lists, two BLT files, and papers with a `sep=` line | 9 of 9 held. Five lists stop with a question, and the sixth warns of its apostrophe. |
| a lost key of the officer, of a registrar, and of the officer during an outage | 3 of 3 gave a result. The last two had `papers_by` or `end_by` set to 40 s, and the registrar's was headed incomplete. |
| two mixers lost, and three | With two, custodians stood in. With three there is no result, as in release 6, since custodians stand in for at most two. |
| random faults across the close and the mix | 3 of 3 seeds held, with 656, 654 and 476 receipts. Two of them also restored sites from backups. |
| two sites lost for good, and further failures | held, with 518 receipts |
| slow replicas, distant sites and slow disks | 3 of 3 held, with 1,134, 981 and 2,768 receipts |

The crowd in those runs was changed to fetch a stamp, as devices now do.
The first storm reported that the log repeats a slot. That was the script's reader, which took a class for one byte where version 7 has two, and so cut off each slot's last byte. With the offsets of the specification, the same seed held.

## A small fault that stays

When a member's receipt proves that a club has lost ballots, `hustings vote` prints the club's answer that the election must be held again. It then goes on trying, and if the club has stopped by then, its last words are that it cannot ask, and to try again.

Making that answer final was tried, and given up. A club that already has its result gives the same answer, restarts to declare the loss, and then takes the receipt, so the command needs its further tries (`TestAReceiptAfterTheResultIsDeclaredOnce`). The page relies on the answer's code, `busy`, for the same reason.

## Not run

The restart of crowded intake nodes has the judge's scenario `crowded-restart`, and its script was left out. So were the measurements of idle cost and of scale, the storm with a rush, and nearly all of the controls.
One script, about a lagging replica, failed to set up while 11 ran at once, because two healthy replicas did not answer in time. It held when it ran beside fewer.
