# Changes during a poll, and what a result says

## The approval names a roll

After `officer open --members 1999`, registrars published 301 more members and the poll opened with them. Putting the number into the approval was not enough,
because one strike and one addition keep it. The approval also carries a running hash of the registrars' entries. The officer gets that hash from a replica, without
proof. That is safe: the state machine compares both values, so a false one only gets the approval refused.

Later changes reuse the same hash. Registrars post as they always did, their entries wait, and one officer's entry makes all the agreed ones take effect. One entry
signed by every registrar and the officer would have been simpler to check, but would have needed a file passed round for signatures. The price is a
race: a member whom the registrars have struck can claim until the officer acts. The amendment states its counts, so it is then refused, and the officer sees why.

## Corrections

No rule can tell a respelling from a different person, so the defence is that both texts are public, with the number of ballots cast in between. What a rule can stop is
a swap, including one by way of a third name or of a translation. Names are compared after folding ASCII only. Unicode case folding was dropped because the two checkers
would then disagree whenever their tables did.

## A quorum

"Take part" could mean casting a ballot, or marking the motion. One ballot holds every contest, so under the first meaning a member could not vote for the board without
helping a motion to its quorum, and leaving it blank would be the same as abstaining. The second meaning was chosen, and the preview and the declaration spell it out.

## The digest

Version 1 hashed a chosen list of numbers, and a changed `elected` appeared on the board page under the green notice. A longer list would have gone wrong again with the next
field. Version 2 hashes the JSON itself, as `JSON.stringify` writes it, so a page can check exactly what it was given. Sorted keys would have spared the second checker the order
of the fields, but in Go that means decoding a result into maps, and one contest can have a million totals.

## Unused credentials

The report warned when unused credentials were enough to change a result. Four forged ballots flipped a motion and removed the warning, since each forgery uses one up. The warning was
true of ballots that servers hold back, but its absence read as safety, so it is gone, and the number no longer stands beside a margin. Every report says instead what the record cannot show.

A ballot beyond its class's claims is now kept. The log's count is enough to tell, so it needs no new kind of entry. Its sender gets a refusal and not a receipt, because "saved" would be a
promise that nothing can keep.

## Signed addresses

| option | for | against |
| --- | --- | --- |
| URLs in the manifest | no new signature | a node that moves needs a new election, or a second mechanism |
| an entry in the log | public, and bound to the election | three new kinds, and more for every device to fetch |
| a signature on the party's card (chosen) | no new hand-over or request | made before the election exists, so an old address of the same key can be replayed |

A device also refuses a book that leaves a node out. Otherwise a replica could offer only the intake node that it colludes with.
